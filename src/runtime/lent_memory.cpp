#include "runtime/lent_memory.hpp"

#include <algorithm>
#include <thread>

#include "os/process_memory.hpp"

namespace gridcast::runtime {

using engine::Address;

bool LentMemory::take_back(const os::Descriptor& own_memory,
                           std::vector<std::span<const std::byte>> buffers) try {
  std::ranges::sort(buffers, {}, &std::span<const std::byte>::data);
  for (const std::span<const std::byte> buffer : buffers) {
    const auto start = reinterpret_cast<Address>(buffer.data());
    if (buffer.empty()) continue;
    if (detours_.empty() || start > detours_.back().buffer + detours_.back().size) {
      detours_.push_back({start});
    }
    Detour& last = detours_.back();
    last.size = std::max(last.size, start - last.buffer + buffer.size());
  }
  for (Detour& detour : detours_) {
    copies_.push_back(std::make_unique_for_overwrite<std::byte[]>(detour.size));
    detour.copy = reinterpret_cast<Address>(copies_.back().get());
  }
  gate_.detours = {reinterpret_cast<Address>(detours_.data()), detours_.size()};
  gate_.access = Access::wait;
  const auto copy = [&](const Detour& detour) {
    return os::read_memory(own_memory, detour.buffer,
                           {reinterpret_cast<std::byte*>(detour.copy), detour.size});
  };
  if (::lseek(own_memory.get(), 0, SEEK_SET) != 0 || !std::ranges::all_of(detours_, copy)) {
    lend_again();
    return false;
  }
  gate_.access = Access::copies;
  return true;
} catch (const std::bad_alloc&) {
  lend_again();
  return false;
}

void LentMemory::lend_again() {
  gate_.access = Access::direct;
  detours_.clear();
  copies_.clear();
}

// Returns 0 if there is none.
Address LentMemory::copy_of(const os::Descriptor& memory, Address gate, Address address) {
  decltype(Gate::detours) table{};
  const Address place = gate + offsetof(Gate, detours);
  if (!os::read_memory(memory, place, std::as_writable_bytes(std::span(table)))) return 0;
  std::vector<Detour> detours(table[1]);
  if (!os::read_memory(memory, table[0], std::as_writable_bytes(std::span(detours)))) return 0;
  const auto found = std::ranges::find_if(
      detours, [&](const Detour& detour) { return address - detour.buffer < detour.size; });
  return found == detours.end() ? 0 : found->copy + (address - found->buffer);
}

template <class Call, class Byte>
bool LentMemory::cross(Call call, const os::Descriptor& memory, Address gate, Address address,
                       std::span<Byte> bytes) {
  bool is_copy = false;
  while (!bytes.empty()) {
    ::lseek(memory.get(), static_cast<off_t>(address), SEEK_SET);
    Access access{};
    if (!os::read_memory(memory, gate, std::as_writable_bytes(std::span(&access, 1)))) return false;
    if (access == Access::wait) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    } else if (access == Access::copies && !std::exchange(is_copy, true)) {
      address = copy_of(memory, gate, address);
    } else if (const ssize_t count = call(memory.get(), bytes.data(), bytes.size()); count > 0) {
      address += count;
      bytes = bytes.subspan(count);
    } else if (count == 0 ||
               (errno != EINTR && (address == 0 || ::lseek(memory.get(), 0, SEEK_CUR) != 0))) {
      errno = count == 0 ? ESRCH : EFAULT;
      return false;
    }
  }
  return true;
}

bool LentMemory::read(const os::Descriptor& memory, Address gate, Address address,
                      std::span<std::byte> bytes) {
  return cross(::read, memory, gate, address, bytes);
}

bool LentMemory::write(const os::Descriptor& memory, Address gate, Address address,
                       std::span<const std::byte> bytes) {
  return cross(::write, memory, gate, address, bytes);
}

}  // namespace gridcast::runtime
