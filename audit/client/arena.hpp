// One call's memory: its input and its output, at any alignment and overlap, between guard bytes.
#pragma once

#include <zlib.h>

#include <bit>
#include <cstring>
#include <span>
#include <thread>

#include "holdings.hpp"
#include "orders.hpp"
#include "script.hpp"
#include "traffic.hpp"

namespace audit {

inline std::uint32_t digest(std::span<const std::byte> bytes) {
  return crc32_z(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
}

template <class Lane>
void add_lanes(void* into, const void* from, std::size_t lanes) {
  for (std::size_t at = 0; at < lanes * sizeof(Lane); at += sizeof(Lane)) {
    Lane left;
    Lane right;
    std::memcpy(&left, static_cast<std::byte*>(into) + at, sizeof(Lane));
    std::memcpy(&right, static_cast<const std::byte*>(from) + at, sizeof(Lane));
    left += right;
    std::memcpy(static_cast<std::byte*>(into) + at, &left, sizeof(Lane));
  }
}

// A rank's operations take turns, so those of all its communicators may share scratch space.
template <class Lane>
void add_through_scratch(void* into, const void* from, std::size_t lanes) {
  static std::array<Lane, 256> scratch;
  for (std::size_t first = 0; first < lanes; first += scratch.size()) {
    const std::size_t count = std::min(scratch.size(), lanes - first);
    const std::size_t at = first * sizeof(Lane);
    std::memcpy(scratch.data(), static_cast<const std::byte*>(from) + at, count * sizeof(Lane));
    if (take_order("dawdle")) std::this_thread::sleep_for(std::chrono::milliseconds(4500));
    add_lanes<Lane>(static_cast<std::byte*>(into) + at, scratch.data(), count);
  }
}

// Its table is spoiled and freed before the call begins.
inline gridcast::Combine add_by_table() {
  std::vector<std::uint32_t> ones(16, 1);
  const auto add = [](std::uint32_t a, std::uint32_t b, const auto& table) {
    return a + table[a % 16] * b;
  };
  const auto op = gridcast::custom<std::uint32_t>(add, std::span(ones));
  std::fill_n(static_cast<volatile std::uint32_t*>(ones.data()), ones.size(), 77);
  return gridcast::Communicator::typed(Collective::allreduce, ones, ones, 0, {}, op).combine;
}

class Arena {
 public:
  struct Region {
    std::size_t at = 0;
    std::size_t bytes = 0;
  };

  Arena(const AuditStep& step, Rank rank, int size, Dice dice)
      : step_(step), traffic_(step, rank, size) {
    for (Rank each = 0; each < size && step.uneven != 0; ++each)
      counts_.push_back(step.block(each));
    measure(rank, size);
    in_.at = kGuard + dice.below(8);
    out_.at = in_.at + in_.bytes + kGuard + dice.below(8);
    if (dice.one_in(3)) overlap(dice);
    memory_.assign(std::max(in_.at + in_.bytes, out_.at + out_.bytes) + kGuard, kBlank);
    fill(mix(step.salt + mix(rank)));
    blank_output_ = digest(output());
    held_.emplace(memory_);
  }

  gridcast::Call call() {
    const Element& element = *step_.element;
    const auto add = element.lane_bytes == 1 ? add_through_scratch<std::uint8_t>
                                             : add_through_scratch<std::uint32_t>;
    gridcast::Combine combine = [add, &element](void* into, const void* from, std::size_t count) {
      add(into, from, count * element.lanes);
    };
    combine = element.type == Type::u32 ? add_by_table() : combine.borrowing();
    // Communicator::broadcast() passes its one buffer as both.
    const bool both = step_.collective == Collective::broadcast && memory_.size() % 2 == 0;
    const std::span<std::byte> vector = in_.bytes != 0 ? input() : output();
    gridcast::Call call{
        .collective = step_.collective,
        .input = both ? vector : input(),
        .output = both ? vector : output(),
        .type = element.type,
        .element_size = element.bytes(),
        .op = element.op,
        .combine = element.op == Op::custom ? combine : nullptr,
        .root = step_.has_root() ? step_.root : 0,
        .counts = step_.has_blocks() ? gridcast::Counts(counts_) : gridcast::Counts()};
    traffic_.add_to(call);
    return call;
  }

  Region in() const { return in_; }
  Region out() const { return out_; }
  std::span<std::byte> all() { return memory_; }
  std::span<std::byte> input() { return all().subspan(in_.at, in_.bytes); }
  std::span<std::byte> output() { return all().subspan(out_.at, out_.bytes); }
  bool output_touched() { return digest(output()) != blank_output_; }

  // A request that works on copies must neither read nor write the caller's memory meanwhile.
  void spoil_for(std::chrono::nanoseconds time) {
    const auto invert = [&] { std::ranges::transform(memory_, memory_.begin(), std::bit_not()); };
    invert();
    std::this_thread::sleep_for(time);
    invert();
  }

  // After a success. See Element::is_noisy().
  void round_off_noise() {
    if (!step_.element->is_noisy() || !step_.reduces()) return;
    step_.element->lane_bytes == 4 ? round_output<float>() : round_output<double>();
  }

 private:
  static constexpr std::size_t kGuard = 32;
  static constexpr std::byte kBlank{0xa5};

  void measure(Rank rank, int size) {
    if (step_.trades()) {
      in_.bytes = traffic_.elements_sent() * step_.element->bytes();
      out_.bytes = traffic_.elements_received() * step_.element->bytes();
      return;
    }
    const std::size_t vector = step_.count * step_.element->bytes();
    const std::size_t mine = step_.block(rank) * step_.element->bytes();
    std::size_t whole = 0;
    for (Rank each = 0; each < size; ++each) whole += step_.block(each) * step_.element->bytes();
    const auto lengths = step_.lengths(vector, mine, whole, rank == step_.root ? 1 : 0);
    in_.bytes = lengths[0];
    out_.bytes = lengths[1];
  }

  void overlap(Dice& dice) {
    out_.at = in_.at;
    if (dice.one_in(2)) return;
    if (dice.one_in(2)) {
      out_.at += dice.below(in_.bytes + 1);
    } else {
      in_.at += dice.below(out_.bytes + 1);
    }
  }

  template <class Lane>
  void round_output() {
    for (std::size_t at = 0; at < out_.bytes; at += sizeof(Lane)) {
      Lane lane;
      std::memcpy(&lane, &output()[at], sizeof(Lane));
      lane = std::round(lane) + 0;  // Which turns -0 into 0.
      std::memcpy(&output()[at], &lane, sizeof(Lane));
    }
  }

  // Terms are near 1, 2, 3 or 4, and factors near 1, -1, i or -i.
  std::uint64_t noisy(std::uint64_t word, std::uint64_t key, std::size_t lane) const {
    const Element& element = *step_.element;
    double value = element.op == Op::sum ? double(1 + word % 4) : double(word & 2) - 1;
    if (element.op == Op::prod && element.lanes == 2 && (key / 2 + lane / 2 + lane) % 2 == 0)
      value = 0;
    value += double(word >> 12) * 0x1p-65;
    return element.lane_bytes == 4 ? std::bit_cast<std::uint32_t>(float(value))
                                   : std::bit_cast<std::uint64_t>(value);
  }

  // All ranks have one coast, so that sums shrink too. Some of a float's zeros are negative.
  bool is_land(std::size_t lane) const {
    const Element& element = *step_.element;
    return step_.has_land && element.op != Op::prod && !element.is_noisy() &&
           (lane % 389 < 150 || lane % 20'011 < 5'000);
  }

  void fill(std::uint64_t key) {
    const Element& element = *step_.element;
    for (std::size_t lane = 0; lane < in_.bytes / element.lane_bytes; ++lane) {
      std::uint64_t word = (key | 1) * (lane + 1);
      word ^= word >> 29;
      if (element.op == Op::prod) word |= 1;
      if (element.is_noisy()) {
        word = noisy(word, key, lane);
      } else if (element.type == Type::f64) {
        word = (word >> 12) | std::bit_cast<std::uint64_t>(1.0);
      } else if (element.type == Type::f32) {
        word = std::bit_cast<std::uint32_t>(float(1 + word % 256));
      }
      if (is_land(lane)) {
        const bool has_sign = element.type == Type::f32 || element.type == Type::f64;
        word = has_sign && lane % 3 == 0 ? 1ULL << (8 * element.lane_bytes - 1) : 0;
      }
      std::memcpy(&input()[lane * element.lane_bytes], &word, element.lane_bytes);
    }
  }

  AuditStep step_;
  AuditTraffic traffic_;
  std::vector<std::size_t> counts_;
  Region in_;
  Region out_;
  std::vector<std::byte> memory_;
  std::uint32_t blank_output_ = 0;
  std::optional<HeldBuffer> held_;
};

}  // namespace audit
