// What each rank calls. A call follows from the seed, the communicator and the sequence number
// alone, so a rank that comes back needs nothing but next_sequence(). model.py mirrors the inputs.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <gridcast/gridcast.hpp>
#include <string_view>
#include <vector>

namespace audit {

using gridcast::Collective;
using gridcast::Op;
using gridcast::Rank;
using gridcast::Type;

// The finalizer of SplitMix64.
inline std::uint64_t mix(std::uint64_t x) {
  x += 0x9e3779b97f4a7c15;
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : state_(seed) {}
  std::uint64_t below(std::uint64_t limit) { return (state_ = mix(state_)) % limit; }
  bool one_in(std::uint64_t odds) { return odds != 0 && below(odds) == 0; }

 private:
  std::uint64_t state_;
};

struct Element {
  std::string_view name;
  Type type;
  Op op;
  std::size_t lane_bytes;
  std::size_t lanes;
  std::size_t bytes() const { return lane_bytes * lanes; }
  // Its lanes are whole numbers plus a little noise. So a result's bits depend on the order of
  // combining, and yet the nearest whole numbers are exact.
  bool is_noisy() const { return name.ends_with('~'); }
};

// Of the usual ones, only `rounded` has bits that depend on the order of combining. The two custom
// ones have sizes that divide no packet. The rest complete every type with every operation.
inline constexpr std::size_t kUsualElements = 9;
inline constexpr std::array kElements = {
    Element{"rounded", Type::f64, Op::sum, 8, 1},
    Element{"u64_sum", Type::u64, Op::sum, 8, 1},
    Element{"i64_sum", Type::i64, Op::sum, 8, 1},
    Element{"u32_prod", Type::u32, Op::prod, 4, 1},
    Element{"i32_min", Type::i32, Op::min, 4, 1},
    Element{"f32_sum", Type::f32, Op::sum, 4, 1},
    Element{"f64_max", Type::f64, Op::max, 8, 1},
    Element{"u8x3", Type::byte, Op::custom, 1, 3},
    Element{"u32x5", Type::byte, Op::custom, 4, 5},
    Element{"u32_by_table", Type::u32, Op::custom, 4, 1},
    Element{"i32_sum", Type::i32, Op::sum, 4, 1},
    Element{"i32_prod", Type::i32, Op::prod, 4, 1},
    Element{"i32_max", Type::i32, Op::max, 4, 1},
    Element{"i64_prod", Type::i64, Op::prod, 8, 1},
    Element{"i64_min", Type::i64, Op::min, 8, 1},
    Element{"i64_max", Type::i64, Op::max, 8, 1},
    Element{"u32_sum", Type::u32, Op::sum, 4, 1},
    Element{"u32_min", Type::u32, Op::min, 4, 1},
    Element{"u32_max", Type::u32, Op::max, 4, 1},
    Element{"u64_prod", Type::u64, Op::prod, 8, 1},
    Element{"u64_min", Type::u64, Op::min, 8, 1},
    Element{"u64_max", Type::u64, Op::max, 8, 1},
    Element{"f32_sum~", Type::f32, Op::sum, 4, 1},
    Element{"f32_prod~", Type::f32, Op::prod, 4, 1},
    Element{"f32_min", Type::f32, Op::min, 4, 1},
    Element{"f32_max", Type::f32, Op::max, 4, 1},
    Element{"f64_sum~", Type::f64, Op::sum, 8, 1},
    Element{"f64_prod~", Type::f64, Op::prod, 8, 1},
    Element{"f64_min", Type::f64, Op::min, 8, 1},
    Element{"c64_sum~", Type::c64, Op::sum, 4, 2},
    Element{"c64_prod~", Type::c64, Op::prod, 4, 2},
    Element{"c128_sum~", Type::c128, Op::sum, 8, 2},
    Element{"c128_prod~", Type::c128, Op::prod, 8, 2},
};

// An exchange has a name if its `uneven` is at most this. A communicator remembers fewer.
inline constexpr std::uint64_t kNamedPatterns = 40;

struct AuditStep {
  Collective collective = Collective::barrier;
  const Element* element = &kElements[1];
  std::size_t count = 0;     // Elements in the vector, in an even block or in a halo's side.
  std::uint64_t uneven = 0;  // Seeds the blocks' sizes. 0: even.
  std::uint64_t salt = 0;    // Seeds the inputs.
  Rank root = 0;
  Rank deviant = -1;    // Makes another call than the rest.
  bool camp = false;    // So does every third rank from there.
  bool idle = false;    // Everyone first does nothing for a while, so that changes pile up.
  Rank idler = -1;      // The same, for one rank.
  Rank late = -1;       // Calls after the others' deadline.
  int wrong_every = 0;  // The calls of every so many ranks, `root` among them, are wrong. 0: none.

  bool has_land = false;  // Stretches of the inputs are zero.

  bool deviates(Rank rank) const {
    return deviant >= 0 && (camp ? (rank - deviant) % 3 == 0 : rank == deviant);
  }
  bool is_wrong_on(Rank rank) const { return wrong_every != 0 && (rank - root) % wrong_every == 0; }
  bool has_blocks() const {
    return collective == Collective::scatter || collective == Collective::gather ||
           collective == Collective::allgather || collective == Collective::reduce_scatter;
  }
  bool trades() const {
    return collective == Collective::exchange || collective == Collective::alltoall ||
           collective == Collective::alltoallv;
  }
  bool reduces() const {
    return collective == Collective::reduce || collective == Collective::allreduce ||
           collective == Collective::reduce_scatter;
  }
  bool has_root() const {
    return collective == Collective::scatter || collective == Collective::gather ||
           collective == Collective::broadcast || collective == Collective::reduce;
  }
  // Of the input and the output. `root` is 1 on the root, and 0 elsewhere.
  std::array<std::size_t, 2> lengths(std::size_t vector, std::size_t mine, std::size_t whole,
                                     std::size_t root) const {
    const std::array<std::array<std::size_t, 2>, 9> by_collective = {{
        {root * vector, (1 - root) * vector},
        {root * whole, mine},
        {mine, root * whole},
        {mine, whole},
        {vector, root * vector},
        {vector, vector},
        {whole, mine},
        {0, 0},
        {4 * vector, 4 * vector},
    }};
    return by_collective.at(static_cast<std::size_t>(collective));
  }
  std::size_t block(Rank rank) const {
    if (uneven == 0) return count;
    const std::uint64_t draw = mix(uneven + rank);
    return draw % 4 == 0 ? 0 : (draw >> 8) % (2 * count + 1);
  }
};

struct AuditScript {
  std::uint64_t seed = 0;
  std::size_t least_bytes = 0;
  std::size_t most_bytes = 0;
  std::size_t long_bytes = 0;     // If not 0, every call is a LongCall of up to so many.
  std::uint64_t misuse_odds = 0;  // Of a deviant rank, a late one, and wrong calls. 0: never.
  std::uint64_t long_misuse_odds = 0;
  bool abandons = false;  // Among the misuses of a LongCall.
  std::uint64_t split_odds = 0;
  std::uint64_t idle_odds = 0;
  bool camps = false;
  bool churns = false;  // Most brief splits and subgroups are of rows or columns, again and again.
  std::uint64_t skew_ms = 0;
  std::vector<Collective> only;  // If any, the collectives to choose from.
  std::vector<Rank> roots;       // Likewise.
  int size = 0;
  bool halos = false;
  bool all_types = false;
  bool has_land = false;
  std::uint64_t trade_odds = 0;  // Of an exchange or an all-to-all.
  std::uint64_t throw_odds = 0;  // Of an exception that is thrown and caught beside a new request.
  std::uint64_t window = 0;      // One more than the most requests that stay open.
  std::chrono::nanoseconds deadline{};

  AuditStep step(gridcast::Sequence sequence) const {
    Dice dice(mix(seed) + sequence);
    if (dice.one_in(split_odds)) return {.collective = Collective::split, .salt = sequence};
    AuditStep step = dice.one_in(5) && only.empty() ? recurring_sum(dice) : any_step(dice);
    step.camp = camps;
    step.has_land = has_land;
    if (dice.one_in(misuse_odds)) {
      step.deviant = static_cast<Rank>(dice.below(size));
    } else if (dice.one_in(misuse_odds)) {
      step.late = static_cast<Rank>(dice.below(size));
    }
    step.idle = dice.one_in(idle_odds);
    if (dice.one_in(idle_odds)) step.idler = static_cast<Rank>(dice.below(size));
    if (dice.one_in(misuse_odds)) step.wrong_every = std::array{1, 3, size}[dice.below(3)];
    return step;
  }

 private:
  // One of a few float sums, which come back under every map so that their bits can be compared.
  AuditStep recurring_sum(Dice& dice) const {
    constexpr std::array kSums = {Collective::allreduce, Collective::allreduce, Collective::reduce,
                                  Collective::reduce_scatter};
    AuditStep step{
        .collective = kSums[dice.below(4)], .element = kElements.data(), .root = size / 3};
    const std::size_t bytes = dice.one_in(2) ? most_bytes / 2 : 512;
    step.count = 1 + bytes / 8 / (step.has_blocks() ? size : 1);
    return step;
  }

  AuditStep any_step(Dice& dice) const {
    const std::size_t elements = all_types ? kElements.size() : kUsualElements;
    AuditStep step{.collective = static_cast<Collective>(dice.below(halos ? 9 : 8)),
                   .element = &kElements[1 + dice.below(elements - 1)],
                   .salt = dice.below(1ULL << 48),
                   .root = static_cast<Rank>(dice.below(size))};
    if (!only.empty()) step.collective = only[dice.below(only.size())];
    if (!roots.empty()) step.root = roots[dice.below(roots.size())] % size;
    const auto most = static_cast<double>(most_bytes);
    const auto drawn =
        dice.one_in(3) ? dice.below(most_bytes)
                       : static_cast<std::size_t>(std::pow(most, double(dice.below(100)) / 100));
    const std::size_t bytes = std::max(drawn, least_bytes);
    const std::size_t parts = step.has_blocks()                     ? size
                              : step.collective == Collective::halo ? 4
                                                                    : 1;
    step.count = dice.one_in(16) ? 0 : 1 + bytes / step.element->bytes() / parts;
    if (step.has_blocks() && dice.one_in(2)) step.uneven = 1 + dice.below(1ULL << 48);
    if (dice.one_in(trade_odds)) make_it_trade(step, bytes, dice);
    return step;
  }

  void make_it_trade(AuditStep& step, std::size_t bytes, Dice& dice) const {
    using enum Collective;
    step.collective = std::array{exchange, exchange, exchange, alltoall, alltoallv}[dice.below(5)];
    step.count = 1 + bytes / step.element->bytes() / (step.collective == exchange ? 4 : size);
    step.uneven = step.collective == alltoall ? 0 : kNamedPatterns + 1 + dice.below(1ULL << 48);
    if (step.collective != exchange || dice.one_in(4)) return;
    step.uneven = 1 + dice.below(dice.one_in(2) ? 3 : kNamedPatterns);
    step.count = 1 + (most_bytes / 64 >> step.uneven % 3 * 5);
  }
};

// The step with exactly one thing changed, as a program with a bug would call it.
inline AuditStep deviate(AuditStep step, int size, Dice dice) {
  const std::uint64_t way = dice.below(4);
  const bool reduces = step.collective == Collective::allreduce;
  if (step.collective == Collective::barrier) {
    step.collective = Collective::allreduce;
  } else if (step.camp && step.has_root() && step.root != step.deviant) {
    step.root = step.deviant;  // One of the camp, so that both calls have data to send.
  } else if (way == 0 && step.has_root() && size > 1) {
    step.root = (step.root + 1) % size;
  } else if (way == 1 && step.uneven == 0) {
    ++step.count;
  } else if (way == 2 && reduces && step.element == &kElements[1]) {
    step.element = &kElements[2];
  } else if (way == 2 && reduces) {
    step.element = &kElements[1];
  } else {
    step.collective = Collective::barrier;
  }
  return step;
}

}  // namespace audit
