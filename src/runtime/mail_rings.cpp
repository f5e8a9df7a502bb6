// The block has a Door for each slot, a RingEnd for each ring, and then the rings.
#include "runtime/mail_rings.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "os/cores.hpp"

namespace gridcast::runtime {
namespace {

using base::kCacheLine;
using Kind = engine::Envelope::Kind;

// In place of a record that would not fit before the ring's end.
constexpr std::uint32_t kWrap = UINT32_MAX;
constexpr unsigned kKindShift = 24;

constexpr std::size_t round_up(std::size_t size, std::size_t unit) {
  return (size + unit - 1) / unit * unit;
}

std::atomic_ref<std::uint32_t> word_at(std::byte* place) {
  return std::atomic_ref(*reinterpret_cast<std::uint32_t*>(place));
}

bool is_limited(int resource) {
  rlimit limit{};
  return ::getrlimit(resource, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY;
}

}  // namespace

// It is followed by a flag for each slot, which is set before that is counted here as a writer.
struct MailRings::Door {
  alignas(kApart) std::atomic<Slot> callers;
  std::atomic<bool> has_room;  // In a ring that this slot found full.
};

struct MailRings::RingEnd {
  alignas(kApart) std::atomic<std::uint64_t> read;
  std::atomic<bool> writer_waits;
};

struct MailRings::RecordHead {
  std::uint32_t word;  // The kind plus 1, and below that the length of the bytes that follow.
  std::uint32_t unused;
  engine::CommunicatorId communicator;
  engine::Life life;
  std::uint64_t tag;
  std::uint64_t note;
  std::uint64_t size;
  std::uint64_t saves;
  std::uint64_t number_or_account;
};

std::size_t MailRings::capacity_for(Slot slots) {
  constexpr std::size_t kOfAll = 16 << 20;
  return std::clamp<std::size_t>(std::bit_floor(kOfAll / slots / slots), 16 << 10, 256 << 10);
}

std::size_t MailRings::door_bytes(Slot slots) { return sizeof(Door) + round_up(slots, kApart); }

// Under either limit the heap may be unable to grow, and collectives need it more.
std::size_t MailRings::bytes_for(Slot slots) {
  if (is_limited(RLIMIT_AS) || is_limited(RLIMIT_FSIZE)) return 0;
  return kApart + slots * (door_bytes(slots) + slots * (sizeof(RingEnd) + capacity_for(slots)));
}

MailRings::MailRings(std::shared_ptr<HeapView> heap, Slot slots, Slot own,
                     std::function<void()> wake_leader)
    : heap_(std::move(heap)),
      board_(heap_->as<NodeBoard>(0)),
      slots_(slots),
      own_(own),
      capacity_(capacity_for(slots)),
      start_(heap_->at(round_up(board_.mail_rings, kApart))),
      wake_leader_(std::move(wake_leader)),
      outlets_(slots),
      inlets_(slots) {
  static_assert(sizeof(RecordHead) == kCacheLine);
}

MailRings::Door& MailRings::door(Slot slot) const {
  return *reinterpret_cast<Door*>(start_ + slot * door_bytes(slots_));
}

std::atomic<bool>* MailRings::callers(Slot slot) const {
  return reinterpret_cast<std::atomic<bool>*>(&door(slot) + 1);
}

MailRings::RingEnd& MailRings::end(Slot from, Slot to) const {
  return reinterpret_cast<RingEnd*>(&door(slots_))[from * slots_ + to];
}

std::byte* MailRings::ring(Slot from, Slot to) const {
  return reinterpret_cast<std::byte*>(&end(slots_, 0)) + (from * slots_ + to) * capacity_;
}

void MailRings::wake(Slot slot) {
  os::Bell& bell = board_.seat(slot).bell;
  slot == 0 && !board_.first_rank_is_local ? bell.ring_by(wake_leader_) : bell.ring();
}

// The writer says that it waits and then looks again, and the reader frees and then looks at that.
bool MailRings::has_room(Slot to, std::size_t size) {
  Outlet& outlet = outlets_[to];
  const auto fits = [&] { return outlet.written + size <= outlet.read + capacity_; };
  if (fits()) return true;
  RingEnd& shared = end(own_, to);
  outlet.read = shared.read;
  if (fits()) return true;
  shared.writer_waits = true;
  outlet.read = shared.read;
  return fits();
}

bool MailRings::put(Slot to, const engine::Envelope& envelope, std::span<const std::byte> bytes) {
  Outlet& outlet = outlets_[to];
  const std::size_t size = sizeof(RecordHead) + round_up(bytes.size(), kCacheLine);
  const std::size_t to_end = capacity_ - outlet.written % capacity_;
  const std::size_t skipped = size > to_end ? to_end : 0;
  // The line after it must be free too, to be cleared.
  if (!has_room(to, skipped + size + kCacheLine)) return false;
  if (outlet.written == 0) {
    callers(to)[own_] = true;
    ++door(to).callers;
  }
  std::byte* const start = ring(own_, to);
  std::byte* const first = start + outlet.written % capacity_;
  std::byte* const place = skipped > 0 ? start : first;
  outlet.written += skipped + size;
  word_at(start + outlet.written % capacity_).store(0, std::memory_order_relaxed);
  fabric::copy_bytes(bytes, place + sizeof(RecordHead));
  const bool is_credit = envelope.kind == Kind::credit;
  RecordHead& head = *reinterpret_cast<RecordHead*>(place);
  head.communicator = envelope.communicator;
  head.life = envelope.life;
  head.tag = envelope.tag;
  head.note = envelope.note;
  head.size = is_credit ? envelope.freed : envelope.size;
  head.saves = envelope.saves;
  head.number_or_account = is_credit                      ? envelope.freed_account
                           : envelope.kind == Kind::whole ? envelope.account
                                                          : envelope.number;
  const auto kind = static_cast<std::uint32_t>(envelope.kind) + 1;
  word_at(place).store(kind << kKindShift | bytes.size(), std::memory_order_release);
  if (skipped > 0) word_at(first).store(kWrap, std::memory_order_release);
  wake(to);
  return true;
}

void MailRings::free_record() {
  Inlet* const inlet = std::exchange(lent_, nullptr);
  if (inlet == nullptr) return;
  const std::uint64_t read = inlet->read.load(std::memory_order_relaxed) + lent_bytes_;
  inlet->read.store(read, std::memory_order_relaxed);
  RingEnd& shared = end(inlet->from, own_);
  shared.read = read;
  if (!shared.writer_waits) return;
  shared.writer_waits = false;
  door(inlet->from).has_room = true;
  wake(inlet->from);
}

bool MailRings::read_record(Inlet& inlet) {
  const std::size_t offset = inlet.read.load(std::memory_order_relaxed) % capacity_;
  std::byte* place = inlet.ring + offset;
  std::uint32_t word = word_at(place).load(std::memory_order_acquire);
  if (word == 0) return false;
  lent_ = &inlet;
  lent_bytes_ = word == kWrap ? capacity_ - offset : 0;
  if (word == kWrap) word = word_at(place = inlet.ring).load(std::memory_order_acquire);
  const std::size_t length = word & ((1U << kKindShift) - 1);
  lent_bytes_ += sizeof(RecordHead) + round_up(length, kCacheLine);
  // These lines are in the writer's cache, and can travel while the message is matched.
  constexpr std::size_t kFetchedAhead = 512;
  for (std::size_t at = 0; at <= std::min(length, kFetchedAhead) + kCacheLine; at += kCacheLine)
    __builtin_prefetch(place + sizeof(RecordHead) + at);
  const RecordHead& head = *reinterpret_cast<const RecordHead*>(place);
  record_.from = inlet.from;
  record_.bytes = {place + sizeof(RecordHead), length};
  engine::Envelope& envelope = record_.envelope;
  envelope.kind = static_cast<Kind>((word >> kKindShift) - 1);
  envelope.communicator = head.communicator;
  envelope.life = head.life;
  envelope.tag = head.tag;
  envelope.note = head.note;
  envelope.size = head.size;
  envelope.saves = head.saves;
  envelope.number = envelope.account = envelope.freed_account = head.number_or_account;
  envelope.freed = envelope.kind == Kind::credit ? head.size : 0;
  envelope.bytes.clear();
  return true;
}

MailRings::Record* MailRings::next() {
  free_record();
  Door& own = door(own_);
  if (own.has_room.load(std::memory_order_relaxed)) own.has_room = false;
  Slot open = open_inlets_.load(std::memory_order_relaxed);
  const bool has_new_writer = own.callers != writers_counted_;
  if (has_new_writer) writers_counted_ = own.callers.load();
  for (Slot from = 0; has_new_writer && from < slots_; ++from) {
    const auto is_it = [from](const Inlet& inlet) { return inlet.from == from; };
    if (!callers(own_)[from] || std::ranges::any_of(std::span(inlets_).first(open), is_it))
      continue;
    inlets_[open].from = from;
    inlets_[open].ring = ring(from, own_);
    open_inlets_ = ++open;
  }
  for (Slot tried = 0; tried < open; ++tried) {
    turn_ = turn_ + 1 < open ? turn_ + 1 : 0;
    if (read_record(inlets_[turn_])) return &record_;
  }
  return nullptr;
}

void MailRings::list_working_set(base::WorkingSet& set) const {
  set.add(*this);
  set.add(door(own_));
  set.add(bell());
}

bool MailRings::has_news() const {
  const Door& own = door(own_);
  const Slot open = open_inlets_;
  if (own.callers != writers_counted_ || own.has_room) return true;
  return std::ranges::any_of(std::span(inlets_).first(open), [this](const Inlet& inlet) {
    const std::uint64_t read = inlet.read.load(std::memory_order_relaxed);
    return word_at(inlet.ring + (read & (capacity_ - 1))).load(std::memory_order_relaxed) != 0;
  });
}

// The usual wait blocks signals first, which takes longer than a message does.
bool MailRings::spin_for_news(Duration longest) const {
  if (has_news()) return true;
  if (!board_.ranks_may_spin) return false;
  constexpr int kLooksPerClock = 16;
  const Time latest = os::clock_now() + longest;
  do {
    for (int look = 0; look < kLooksPerClock; ++look) {
      if (has_news()) return true;
    }
  } while (os::clock_now() < latest);
  return false;
}

}  // namespace gridcast::runtime
