#include "transport/shm_ring.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/checksum.hpp"
#include "base/streaming_copy.hpp"
#include "os/forks.hpp"
#include "transport/side_streams.hpp"

namespace gridcast::transport {

using base::kCacheLine;
using fabric::Packet;
using fabric::Payload;

namespace {

constexpr std::size_t kSlots = 64;
// Only bodies in the arena's first part are lent, and only with half of the leases. So however long
// the node keeps them, the sender finds room for any frame once the receiver has looked.
//
// No body begins beyond that part. A page that was once touched stays with both processes, and a
// node has eight rings, of which each pause would fill others.
constexpr std::size_t kLendableBytes = 768 << 10;
constexpr std::uint32_t kLeases = 64;
constexpr int kMostLoans = kLeases / 2;
// Touched beforehand, since a first touch is slow enough to hold up a pipeline.
constexpr std::size_t kUsualBytes = 384 << 10;
constexpr std::size_t kArenaBytes = kLendableBytes + kMaxBodyBytes;

struct alignas(kCacheLine) Slot {
  FrameHeader header;
  std::uint64_t payload_checksum;
  std::uint64_t check;  // Of the header, the route and that checksum.
  std::uint32_t offset;
  std::uint32_t lease;
  std::array<std::byte, 88> short_body;
};

// Against accidents alone, so it needs no key: only processes of the same user reach an inlet.
std::uint64_t check_frame(const FrameHeader& header, std::uint64_t payload_checksum,
                          std::span<const std::byte> route) {
  return payload_checksum ^ std::rotl(base::checksum(route), 1) ^
         std::rotl(base::checksum(std::as_bytes(std::span(&header, 1))), 2);
}

std::uint64_t copy_with_checksum(const Payload& payload, std::byte* to) {
  const fabric::Block::Pieces pieces = payload.pieces();
  if (pieces.empty()) {
    const std::uint64_t checksum =
        payload.checksum != 0 ? payload.checksum : base::checksum(payload.bytes());
    base::streaming_copy(payload.bytes(), to);
    return checksum;
  }
  base::RunningChecksum checksum;
  base::StreamingWriter writer(to);
  for (const std::span<const std::byte> piece : pieces) {
    checksum.add(piece);
    writer.write(piece);
  }
  return checksum.value();
}

}  // namespace

// Starts as zeros. Only the pages that are used take memory.
struct Inlet {
  alignas(kCacheLine) std::atomic<std::uint64_t> written;
  alignas(kCacheLine) std::atomic<std::uint64_t> read;
  std::atomic<std::uint64_t> returned_leases;
  std::atomic<bool> damaged;  // A body that was lent unchecked has failed its check.
  std::atomic<Time> reader_wakes;
  std::array<Slot, kSlots> slots;
  std::array<std::byte, kArenaBytes> arena;
};

namespace {

std::shared_ptr<Inlet> map_shm_ring(const os::Descriptor& memory) {
  void* const address =
      ::mmap(nullptr, sizeof(Inlet), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  os::checked(address == MAP_FAILED ? -1 : 0, "mmap");
  ::madvise(address, sizeof(Inlet), MADV_DONTFORK);
  ::madvise(address, kUsualBytes, MADV_POPULATE_WRITE);
  return {static_cast<Inlet*>(address), [](Inlet* shm_ring) { ::munmap(shm_ring, sizeof(Inlet)); }};
}

std::uint64_t bit(std::uint32_t lease) { return std::uint64_t{1} << (lease % kLeases); }

struct Loan final : fabric::Block {
  explicit Loan(Inlet& from) : shm_ring(from) {}

  bool is_intact() const override {
    if (unchecked.empty() || base::checksum(unchecked) == expected) return true;
    shm_ring.damaged = true;
    return false;
  }

  Inlet& shm_ring;
  std::span<const std::byte> unchecked;
  std::uint64_t expected = 0;
};

}  // namespace

// The reader's side of the leases. It lasts until the last Loan has ended, on whichever thread.
// Each lease has a place here for its Loan, since a cold malloc took 3% of a timestep's CPU.
struct Lender {
  struct alignas(kCacheLine) Place {
    std::array<std::byte, 2 * kCacheLine> bytes;
  };

  std::shared_ptr<Inlet> shm_ring;
  std::atomic<std::uint64_t> on_loan = 0;  // A bit for each lease.
  std::array<Place, kLeases> places;
};

namespace {

// Gives allocate_shared a lease's place, and returns the lease once that place is free again.
template <class T>
struct LeaseAllocator {
  using value_type = T;

  LeaseAllocator(std::shared_ptr<Lender> from, std::uint32_t number)
      : lender(std::move(from)), lease(number) {}
  template <class Other>
  explicit LeaseAllocator(const LeaseAllocator<Other>& other)
      : LeaseAllocator(other.lender, other.lease) {}

  T* allocate(std::size_t /*one*/) {
    static_assert(sizeof(T) <= sizeof(Lender::Place));
    lender->on_loan.fetch_or(bit(lease));
    return reinterpret_cast<T*>(&lender->places[lease]);
  }
  void deallocate(T* /*place*/, std::size_t /*one*/) {
    lender->on_loan.fetch_and(~bit(lease));
    lender->shm_ring->returned_leases.fetch_or(bit(lease));
  }
  bool operator==(const LeaseAllocator&) const = default;

  std::shared_ptr<Lender> lender;
  std::uint32_t lease;
};

}  // namespace

bool ShmRingFiles::are_allowed() {
  rlimit limit{};
  os::checked(::getrlimit(RLIMIT_FSIZE, &limit), "getrlimit");
  return limit.rlim_cur >= sizeof(Inlet);
}

ShmRingFiles ShmRingFiles::make() {
  const auto create = [] { return ::memfd_create("gridcast-link", MFD_CLOEXEC); };
  os::Descriptor memory(os::checked(os::close_on_fork(create), "memfd_create"));
  os::checked(::ftruncate(memory.get(), sizeof(Inlet)), "ftruncate");
  return {std::move(memory), os::make_timer(), os::make_wake_fd()};
}

ShmRingWriter::ShmRingWriter(ShmRingFiles files)
    : files_(std::move(files)), shm_ring_(map_shm_ring(files_.memory)) {}

bool ShmRingWriter::write(const Packet& packet, bool corrupt, std::uint32_t place,
                          bool is_last_word) {
  if (written_ - shm_ring_->read.load() >= kSlots - (is_last_word ? 0 : 1)) return false;
  Slot& slot = shm_ring_->slots[written_ % kSlots];
  const std::size_t size = packet.payload.size + route_bytes(packet).size();
  std::byte* body = slot.short_body.data();
  if (size > slot.short_body.size()) {
    const std::optional<Lease> room = lease(size);
    if (!room) return false;
    slot.offset = room->offset;
    slot.lease = room->number;
    body = &shm_ring_->arena[room->offset];
  }
  const Payload& payload = packet.payload;
  slot.header = FrameHeader::of(packet, Time());
  slot.header.place = place;
  fabric::copy_bytes(route_bytes(packet), body + payload.size);
  slot.payload_checksum = copy_with_checksum(payload, body);
  slot.check = check_frame(slot.header, slot.payload_checksum, route_bytes(packet));
  if (corrupt && size > 0) body[size / 2] ^= std::byte{1};
  if (corrupt && size == 0) slot.header.label.tag ^= 1U;
  shm_ring_->written.store(++written_);
  activity_.note_frame();
  return true;
}

// The lowest gap that fits, which keeps the memory in use small.
std::optional<ShmRingWriter::Lease> ShmRingWriter::lease(std::size_t size) {
  leased_ &= ~shm_ring_->returned_leases.exchange(0);
  std::erase_if(leases_, [this](const Lease& old) { return (leased_ & bit(old.number)) == 0; });
  Lease fresh{.size = static_cast<std::uint32_t>((size + kCacheLine - 1) & ~(kCacheLine - 1)),
              .number = static_cast<std::uint32_t>(std::countr_one(leased_))};
  auto next = leases_.begin();
  for (; next != leases_.end() && fresh.offset + fresh.size > next->offset; ++next) {
    fresh.offset = next->offset + next->size;
  }
  if (~leased_ == 0 || fresh.offset > kLendableBytes || size > kMaxBodyBytes) return std::nullopt;
  leased_ |= bit(fresh.number);
  return *leases_.insert(next, fresh);
}

// The writer stores `written` and then loads `reader_wakes`, and the reader does the reverse, all
// sequentially consistent. So either the reader sees the frame, or the writer sees its real plan.
void ShmRingWriter::wake_reader_by(Time time) {
  const Time now = os::clock_now();
  time = os::round_up_wait(time, now);
  const std::uint64_t read = shm_ring_->read.load();
  if (read == written_ || shm_ring_->reader_wakes.load() <= time) return;
  if (read < timer_covers_ && timer_time_ <= time) return;
  timer_time_ = time;
  timer_covers_ = written_;
  if (time <= now + os::kShortWait) {
    os::ring(files_.wake_fd);
  } else {
    os::set_timer(files_.timer, time);
  }
}

void ShmRingWriter::list_working_set(base::WorkingSet& set) const {
  if (!activity_.lasts_another_wake_up()) return;
  set.add(shm_ring_->written, shm_ring_->reader_wakes);
  set.add(shm_ring_->slots[written_ % kSlots]);
  set.add_items(leases_);
}

ShmRingReader::ShmRingReader(const ShmRingFiles& files)
    : shm_ring_(map_shm_ring(files.memory)), lender_(std::make_shared_for_overwrite<Lender>()) {
  lender_->shm_ring = shm_ring_;
}

bool ShmRingReader::has_frames() const { return shm_ring_->written.load() != read_; }

bool ShmRingReader::read(std::vector<Packet>& packets, SideStreams* in_order_with) {
  if (shm_ring_->damaged.load()) return false;
  const std::uint64_t written = shm_ring_->written.load();
  if (written == read_) return true;
  if (written - read_ > kSlots) return false;
  lends_ = false;
  for (; read_ < written; ++read_) {
    std::uint32_t place = 0;
    std::optional<Packet> packet = read_one(place);
    if (!packet) return false;
    if (in_order_with == nullptr) {
      packets.push_back(std::move(*packet));
    } else {
      in_order_with->take_from_first_stream({std::move(*packet), place}, packets);
    }
  }
  shm_ring_->read.store(read_);
  activity_.note_frame();
  return true;
}

std::optional<Packet> ShmRingReader::read_one(std::uint32_t& place) {
  // A copy, so that nothing can change between its check and its use.
  const Slot slot = shm_ring_->slots[read_ % kSlots];
  const std::size_t size = slot.header.body_size();
  if (!slot.header.possible()) return std::nullopt;
  place = slot.header.place;
  std::shared_ptr<Loan> loan;
  Payload body;
  if (size <= slot.short_body.size()) {
    body = Payload::view(std::span(slot.short_body).first(size));
  } else {
    const std::uint64_t on_loan = lender_->on_loan.load();
    if (slot.offset + size > kArenaBytes || slot.lease >= kLeases ||
        (on_loan & bit(slot.lease)) != 0)
      return std::nullopt;
    loan = std::allocate_shared<Loan>(LeaseAllocator<Loan>(lender_, slot.lease), *shm_ring_);
    lends_ = true;
    const bool lend = slot.offset + size <= kLendableBytes && std::popcount(on_loan) < kMostLoans;
    body = {lend ? loan : nullptr, shm_ring_->arena.data(), slot.offset, size};
  }

  // A body is the payload, which so starts on a cache line, and then the route.
  Payload payload = body.slice(0, slot.header.payload_size);
  payload.checksum = slot.payload_checksum;
  const std::span<const std::byte> route = body.bytes().subspan(payload.size);
  if (slot.check != check_frame(slot.header, payload.checksum, route)) return std::nullopt;
  Packet packet = slot.header.packet(route, payload, Time());

  // Data for this node mostly crosses a wake-up or two before it is due. If it were checked now, it
  // would be fetched from memory twice.
  if (body.block && packet.kind >= fabric::Kind::data && route.empty() &&
      packet.tail > os::clock_now()) {
    loan->unchecked = payload.bytes();
    loan->expected = payload.checksum;
  } else if (base::checksum(payload.bytes()) != payload.checksum) {
    return std::nullopt;
  }
  return packet;
}

bool ShmRingReader::rest_until(Time time) {
  shm_ring_->reader_wakes.store(time);
  return shm_ring_->written.load() == read_ && !shm_ring_->damaged.load();
}

void ShmRingReader::list_working_set(base::WorkingSet& set) const {
  set.add(shm_ring_->written, shm_ring_->reader_wakes);
  if (!activity_.lasts_another_wake_up()) return;
  set.add(shm_ring_->slots[read_ % kSlots]);
  if (!lends_) return;
  const std::uint64_t on_loan = lender_->on_loan.load();
  // From the count of its holders, which make_shared puts just before it.
  set.add_bytes(reinterpret_cast<const char*>(lender_.get()) - kCacheLine, 2 * kCacheLine);
  set.add(lender_->places[std::countr_one(on_loan) % kLeases]);
}

}  // namespace gridcast::transport
