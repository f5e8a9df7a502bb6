#include "sim/noise.hpp"

#include <algorithm>
#include <cmath>

namespace gridcast::sim {
namespace {

constexpr std::size_t kNodesOnCore = 4;
constexpr double kStalledShare = 0.02;

}  // namespace

NoisyMachines::NoisyMachines(const Noise& noise, const Shape& shape, const Placement& placement,
                             Clock& clock, std::uint64_t seed)
    : noise_(noise),
      placement_(placement.machines() > 1 ? placement : Placement::row_on_each_machine(shape)),
      clock_(clock),
      bursts_(scramble(seed, 1)),
      delays_(scramble(seed, 2)),
      machine_free_at_(placement_.machines()) {
  const std::size_t stolen = std::min(noise.stolen_rows, placement_.machines());
  for (std::size_t nth = 0; nth < stolen; ++nth) {
    steal_cores(shape, (2 * nth + 1) * placement_.machines() / (2 * stolen));
  }
  stall_paths(shape);
}

void NoisyMachines::steal_cores(const Shape& shape, std::size_t machine) {
  std::vector<std::vector<NodeId>> cores;
  for (std::size_t node = 0; node < shape.size(); ++node) {
    if (placement_.machine(node_id(node)) != machine) continue;
    if (cores.empty() || cores.back().size() == kNodesOnCore) cores.emplace_back();
    cores.back().push_back(node_id(node));
  }
  for (const std::vector<NodeId>& nodes : cores) {
    repeat(noise_.stolen_share, noise_.stolen_burst, {}, [this, nodes](Time end) {
      for (const NodeId node : nodes) clock_.hold(node, std::max(clock_.held_until(node), end));
    });
  }
}

// Both ways between two machines stall together. A mesh draws stalls for the wrap links that it
// lacks, so that a seed gives it the same noise as a torus.
void NoisyMachines::stall_paths(const Shape& shape) {
  const Shape torus{shape.rows, shape.columns, true};
  for (std::size_t node = 0; node < torus.size(); ++node) {
    for (const Direction direction : {Direction::east, Direction::south}) {
      const std::optional<NodeId> next = torus.neighbour(node_id(node), direction);
      if (!next || !placement_.separates(node_id(node), *next)) continue;
      const Path there{placement_.machine(node_id(node)), placement_.machine(*next)};
      if (path_free_at_.contains(there)) continue;
      const std::array ways = {&path_free_at_[there], &path_free_at_[{there.second, there.first}]};
      repeat(kStalledShare, noise_.row_stall, {}, [this, ways](Time /*mean_end*/) {
        const Time end = clock_.now() + exponential(noise_.row_stall);
        for (Time* free_at : ways) *free_at = std::max(*free_at, end);
      });
    }
  }
}

Duration NoisyMachines::exponential(Duration mean) {
  constexpr std::size_t kSteps = 1 << 30;
  const double draw = -std::log(static_cast<double>(bursts_.below(kSteps) + 1) / kSteps);
  return std::chrono::duration_cast<Duration>(mean * draw);
}

// The gaps between bursts are exponential, so a burst is as likely at one moment as at any other.
void NoisyMachines::repeat(double share, Duration burst, Duration after,
                           const std::function<void(Time)>& begin) {
  if (share == 0 || burst == Duration{}) return;
  const Duration gap =
      exponential(std::chrono::duration_cast<Duration>(burst * (1 - share) / share));
  clock_.at(clock_.now() + after + gap, [this, share, burst, begin] {
    begin(clock_.now() + burst);
    repeat(share, burst, burst, begin);
  });
}

Duration NoisyMachines::transit(NodeId from, NodeId to, std::size_t bytes) {
  if (has_quiet_paths() || !placement_.separates(from, to)) return {};
  const Path path{placement_.machine(from), placement_.machine(to)};
  const Duration length =
      noise_.row_intake > 0 ? LinkSpeed{noise_.row_intake}.transmission(bytes) : Duration{};
  Time taken_in = clock_.now();
  for (Time* free_at : {&machine_free_at_[path.second], &path_free_at_[path]}) {
    *free_at = std::max(*free_at, clock_.now()) + length;
    taken_in = std::max(taken_in, *free_at);
  }
  return taken_in - clock_.now() + delays_.up_to(noise_.row_delay);
}

}  // namespace gridcast::sim
