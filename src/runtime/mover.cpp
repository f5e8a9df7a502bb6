#include "runtime/mover.hpp"

#include <algorithm>

#include "engine/input_copy.hpp"
#include "engine/memory.hpp"
#include "os/poller.hpp"

namespace gridcast::runtime {
namespace {

// A multiple of every built-in type. A shorter one fills the chain sooner, but costs more words.
constexpr std::size_t kStride = 16 << 10;
constexpr std::size_t kBytesAtOnce = 256 << 10;
constexpr std::size_t kLeastWorkOfMove = 512;

}  // namespace

void NodeReach::ring_node() const {
  board.bell.ring_by([this] { os::ring(*wake_fd); });
}

std::span<const std::byte> Mover::to_checksum(const engine::CollectiveArgs& call) {
  if (!call.recorded || !call.recorded->lacks_input) return {};
  return {reinterpret_cast<const std::byte*>(call.input), call.count * call.element};
}

// All stations of a chain cut the same moves into the same strides.
bool Mover::can_move_in() const {
  return station().inward.ordered.load(std::memory_order_acquire) > moves_in_ &&
         (!sheet_.is_chain || place_ == 0 ||
          sheet_.station(place_ - 1).bytes_in.load(std::memory_order_acquire) > bytes_in_);
}

bool Mover::can_move_out() const {
  return station().outward.ordered.load(std::memory_order_acquire) > moves_out_;
}

// Inward moves go first, since other ranks wait for them.
void Mover::work() {
  const std::uint64_t moves_in = moves_in_;
  const std::uint64_t moves_out = moves_out_;
  const std::uint64_t bytes_in = bytes_in_;
  const bool has_next = sheet_.is_chain && place_ + 1 < sheet_.stations;
  for (std::size_t work = 0; work < kBytesAtOnce;) {
    if (can_move_in()) {
      const bool is_first = bytes_in_ == bytes_in;
      work += std::max(move_in(), kLeastWorkOfMove);
      // With a core of its own, the next rank wakes while this one works.
      if (has_next && is_first && node_.board.ranks_may_spin) wake_next();
    } else if (can_move_out()) {
      work += std::max(move_out(), kLeastWorkOfMove);
    } else {
      break;
    }
  }
  if (has_next && bytes_in_ > bytes_in) wake_next();
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if ((!has_next && moves_in_ > moves_in) || (moves_out_ > moves_out && sheet_.node_awaits_outward))
    tell_node();
}

std::size_t Mover::move_in() {
  Track& track = station().inward;
  const Move& move = track.moves[moves_in_ % Track::kLength];
  const std::size_t size = std::min(move.size - part_in_, sheet_.is_chain ? kStride : SIZE_MAX);
  make(move, part_in_, size);
  if (!checksum_.value()) add_to_checksum(move.address + part_in_, size);
  station().bytes_in.store(bytes_in_ += size, std::memory_order_release);
  part_in_ += size;
  if (part_in_ == move.size) {
    part_in_ = 0;
    track.done.store(++moves_in_, std::memory_order_release);
  }
  return size;
}

std::size_t Mover::move_out() {
  Track& track = station().outward;
  const Move move = track.moves[moves_out_ % Track::kLength];
  make(move, 0, move.size);
  track.done.store(++moves_out_, std::memory_order_release);
  return move.size;
}

void Mover::make(const Move& move, std::size_t from, std::size_t size) {
  const engine::Address address = move.address + from;
  if (call_.input_copy != nullptr) call_.input_copy->before_access(address, size);
  const std::span own(reinterpret_cast<const std::byte*>(address), size);
  const std::span shared(node_.heap.at(move.shared) + from, size);
  switch (move.kind) {
    case Move::Kind::give:
      return void(fabric::copy_bytes(own, shared.data()));
    case Move::Kind::combine:
      return engine::combine_built_in(call_.type, call_.op, shared, shared.data(), own.data());
    case Move::Kind::take:
      return engine::copy_to_output(shared, address, call_.output_size);
  }
}

void Mover::add_to_checksum(engine::Address address, std::size_t size) {
  checksum_.cover({reinterpret_cast<const std::byte*>(address), size});
  if (const std::optional<std::uint64_t> checksum = checksum_.value()) {
    station().checksum = *checksum;
    station().has_checksum.store(true, std::memory_order_release);
  }
}

void Mover::wake_next() {
  const Station& next = sheet_.station(place_ + 1);
  next.is_the_nodes ? tell_node() : node_.board.seat(next.slot).bell.ring();
}

void Mover::tell_node() {
  if (node_.wake_fd == nullptr) return;
  node_.board.moves_are_done = true;
  node_.ring_node();
}

}  // namespace gridcast::runtime
