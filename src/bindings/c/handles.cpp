// A communicator's handle is no address, since the allocator gives those out again. Fortran's copy
// of a freed communicator could then not tell its old handle from a live one (fortran/tickets.c).
// It is the number of a slot, and above that the number of communicators that the slot has held.
// Slots are used again but never freed. There is no lock, which a forked child might find held.
#include <array>
#include <atomic>
#include <bit>

#include "boundary.hpp"

namespace gridcast::c {
namespace {

constexpr int kNumberBits = 32;
static_assert(sizeof(std::uintptr_t) == 2 * sizeof(std::uint32_t));

struct Slot {
  std::atomic<bool> is_taken = false;
  std::atomic<std::uint32_t> uses = 1;
  std::optional<Communicator> communicator;
  std::optional<Batch> batch;
};

// Row r has the slots from number 2^r up to the next row's.
std::array<std::atomic<Slot*>, kNumberBits> rows;

Slot& slot_numbered(std::uint32_t number) {
  const std::uint32_t first = std::bit_floor(number);
  std::atomic<Slot*>& row = rows.at(std::countr_zero(first));
  if (row == nullptr) {
    Slot* const made = new Slot[first];
    if (Slot* none = nullptr; !row.compare_exchange_strong(none, made)) delete[] made;
  }
  return row.load()[number - first];
}

// Null if it has been freed.
Slot* slot_of(const gridcast_comm* comm) {
  const auto handle = reinterpret_cast<std::uintptr_t>(comm);
  Slot& slot = slot_numbered(static_cast<std::uint32_t>(handle));
  return slot.uses == handle >> kNumberBits ? &slot : nullptr;
}

Slot& live_slot_of(const gridcast_comm* comm) {
  Slot* const slot = slot_of(required(comm, "the communicator"));
  if (slot == nullptr) throw std::invalid_argument("the communicator has been freed");
  return *slot;
}

}  // namespace

gridcast_comm* wrap(std::optional<Communicator> communicator) noexcept {
  if (!communicator) return nullptr;
  for (std::uint32_t number = 1;; ++number) {
    Slot& slot = slot_numbered(number);
    if (slot.is_taken || slot.is_taken.exchange(true)) continue;
    slot.communicator = std::move(communicator);
    return reinterpret_cast<gridcast_comm*>(std::uintptr_t{slot.uses} << kNumberBits | number);
  }
}

Communicator& unwrap(const gridcast_comm* comm) { return live_slot_of(comm).communicator.value(); }
std::optional<Batch>& batch_of(const gridcast_comm* comm) { return live_slot_of(comm).batch; }
bool is_live(const gridcast_comm* comm) { return slot_of(comm) != nullptr; }

void release(const gridcast_comm* comm) {
  Slot* const slot = comm == nullptr ? nullptr : slot_of(comm);
  if (slot == nullptr) return;
  const bool is_used_up = ++slot->uses == 0;
  slot->batch.reset();
  slot->communicator.reset();
  slot->is_taken = is_used_up;
}

}  // namespace gridcast::c
