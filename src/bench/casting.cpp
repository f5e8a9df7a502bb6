#include "bench/casting.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace gridcast::bench {
namespace {

constexpr double kRootExponent = 1.2;

// 1, 1/2^exponent, 1/3^exponent, ..., in an order that the key decides.
std::vector<double> shuffled_zipf(std::size_t count, double exponent, std::uint64_t key) {
  std::vector<double> weights(count, 1);
  if (exponent == 0) return weights;
  for (std::size_t at = 0; at < count; ++at) {
    weights[at] = std::pow(static_cast<double>(at + 1), -exponent);
    std::swap(weights[at], weights[mix(key, at) % (at + 1)]);
  }
  return weights;
}

// Rows, or columns, draw the same sizes and roots. Otherwise a different one would be the slowest
// in each step, and a timestep could finish under the sum of its steps' bounds.
std::uint64_t cue_key(const Casting& casting) {
  const Cue& cue = casting.cue;
  return mix(mix(mix(mix(0, casting.script.seed), cue.timestep), cue.step), cue.repeat);
}

std::vector<double> member_weights(const Casting& casting) {
  return shuffled_zipf(casting.members.size(),
                       static_cast<double>(casting.step().skew) * Step::kSkewUnit,
                       ~cue_key(casting));
}

// The same ranks are popular throughout a step's life.
Rank draw_root(const Casting& casting) {
  std::vector<double> below = shuffled_zipf(casting.group.size(), kRootExponent,
                                            mix(~casting.script.seed, casting.cue.step));
  std::partial_sum(below.begin(), below.end(), below.begin());
  const double drawn = std::ldexp(static_cast<double>(cue_key(casting) >> 11U), -53) * below.back();
  return static_cast<Rank>(std::ranges::lower_bound(below, drawn) - below.begin());
}

}  // namespace

std::uint64_t Casting::key() const { return mix(cue_key(*this), group.id()); }

Rank Casting::root() const {
  if (!step().rooted()) return 0;
  if (step().root_rule == RootRule::rotate) {
    return members[(std::uint64_t{cue.timestep} * step().repeat + cue.repeat) % members.size()];
  }
  const Rank wanted = step().root_rule == RootRule::zipf ? draw_root(*this) : step().root;
  const auto live = std::ranges::lower_bound(members, wanted);
  return live == members.end() ? members.front() : *live;
}

std::vector<std::size_t> Casting::counts() const {
  std::vector<double> ends = member_weights(*this);
  std::partial_sum(ends.begin(), ends.end(), ends.begin());
  std::vector<std::size_t> dealt(group.size());
  std::size_t start = 0;
  for (std::size_t at = 0; at < members.size(); ++at) {
    const auto end = static_cast<std::size_t>(
        std::llround(static_cast<double>(step().count) * ends[at] / ends.back()));
    dealt[members[at]] = end - start;
    start = end;
  }
  return dealt;
}

engine::Issue Casting::issue() const {
  return {.collective = step().collective(),
          .element = step().element(),
          .root = root(),
          .count = step().count,
          .counts = step().has_blocks() ? counts() : std::vector<std::size_t>()};
}

Duration Casting::compute_time(Rank rank) const {
  if (step().skew == 0) return step().time;
  const double weight =
      member_weights(*this).at(std::ranges::lower_bound(members, rank) - members.begin());
  return std::chrono::duration_cast<Duration>(step().time * weight);
}

std::optional<Rank> Casting::partner(Rank rank, Direction side) const {
  const std::optional<Rank> other = group.beside(rank, side);
  return other && std::ranges::binary_search(members, *other) ? other : std::nullopt;
}

}  // namespace gridcast::bench
