#include "workload/call_params.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/exact_sum.hpp"

namespace gridcast::workload {
namespace {

constexpr double kRootExponent = 1.2;

// Rows, or columns, draw the same sizes and roots. Otherwise a different one would be the slowest
// in each step, and a timestep could finish under the sum of its steps' bounds.
std::uint64_t call_index_key(const CallParams& params) {
  const CallIndex& call_index = params.call_index;
  return mix(mix(mix(mix(0, params.script.seed), call_index.timestep), call_index.step),
             call_index.repeat);
}

std::vector<double> member_weights(const CallParams& params) {
  return shuffled_zipf(params.members.size(),
                       static_cast<double>(params.step().skew) * WorkloadStep::kSkewUnit,
                       ~call_index_key(params));
}

// The same ranks are popular throughout a step's life.
Rank draw_root(const CallParams& params) {
  std::vector<double> below = shuffled_zipf(params.group.size(), kRootExponent,
                                            mix(~params.script.seed, params.call_index.step));
  std::partial_sum(below.begin(), below.end(), below.begin());
  const double drawn =
      std::ldexp(static_cast<double>(call_index_key(params) >> 11U), -53) * below.back();
  return static_cast<Rank>(std::ranges::lower_bound(below, drawn) - below.begin());
}

}  // namespace

std::vector<double> shuffled_zipf(std::size_t count, double exponent, std::uint64_t key) {
  std::vector<double> weights(count, 1);
  if (exponent == 0) return weights;
  for (std::size_t at = 0; at < count; ++at) {
    weights[at] = std::pow(static_cast<double>(at + 1), -exponent);
    std::swap(weights[at], weights[mix(key, at) % (at + 1)]);
  }
  return weights;
}

std::uint64_t CallParams::key() const { return mix(call_index_key(*this), group.id()); }

Rank CallParams::root() const {
  if (!step().rooted()) return 0;
  if (step().root_rule == RootRule::rotate) {
    return members[(std::uint64_t{call_index.timestep} * step().repeat + call_index.repeat) %
                   members.size()];
  }
  const Rank wanted = step().root_rule == RootRule::zipf ? draw_root(*this) : step().root;
  const auto live = std::ranges::lower_bound(members, wanted);
  return live == members.end() ? members.front() : *live;
}

std::vector<std::size_t> CallParams::counts() const {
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

engine::CollectiveArgs CallParams::issue() const {
  return {.collective = step().collective(),
          .element = step().element(),
          .root = root(),
          .count = step().is_exact_sum() ? base::ExactSum::kWords : step().count,
          .counts = step().has_blocks() ? counts() : std::vector<std::size_t>()};
}

Duration CallParams::compute_time(Rank rank) const {
  if (step().skew == 0) return step().time;
  const double weight =
      member_weights(*this).at(std::ranges::lower_bound(members, rank) - members.begin());
  return std::chrono::duration_cast<Duration>(step().time * weight);
}

std::optional<Rank> CallParams::partner(Rank rank, Direction side) const {
  const std::optional<Rank> other = group.beside(rank, side);
  return other && std::ranges::binary_search(members, *other) ? other : std::nullopt;
}

}  // namespace gridcast::workload
