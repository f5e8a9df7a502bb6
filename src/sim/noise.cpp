#include "sim/noise.hpp"

#include <algorithm>
#include <cmath>

namespace gridcast::sim {
namespace {

constexpr int kNodesOnCore = 4;
constexpr double kStalledShare = 0.02;

}  // namespace

NoisyMachines::NoisyMachines(const Noise& noise, const Shape& shape, Clock& clock,
                             std::uint64_t seed)
    : noise_(noise),
      shape_(shape),
      clock_(clock),
      bursts_(scramble(seed, 1)),
      delays_(scramble(seed, 2)),
      intakes_(shape.rows) {
  const int stolen_rows = static_cast<int>(std::min<std::size_t>(noise.stolen_rows, shape.rows));
  for (int machine = 0; machine < stolen_rows; ++machine) {
    const int row = (2 * machine + 1) * shape.rows / (2 * stolen_rows);
    for (int first = 0; first < shape.columns; first += kNodesOnCore) {
      repeat(noise.stolen_share, noise.stolen_burst, {}, [this, row, first](Time end) {
        const int last = std::min<int>(first + kNodesOnCore, shape_.columns);
        for (int column = first; column < last; ++column) {
          const NodeId node = shape_.node(row, column);
          clock_.hold(node, std::max(clock_.held_until(node), end));
        }
      });
    }
  }
  for (int row = 0; row < shape.rows; ++row) {
    repeat(kStalledShare, noise.row_stall, {}, [this, row](Time /*mean_end*/) {
      const Time end = clock_.now() + exponential(noise_.row_stall);
      for (Time* free_at :
           {&intakes_[row].from_south, &intakes_[(row + 1) % shape_.rows].from_north})
        *free_at = std::max(*free_at, end);
    });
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
  if (shape_.row(from) == shape_.row(to)) return {};
  Intake& intake = intakes_[shape_.row(to)];
  const bool goes_south = (shape_.row(from) + 1) % shape_.rows == shape_.row(to);
  const Duration length =
      noise_.row_intake > 0 ? LinkSpeed{noise_.row_intake}.transmission(bytes) : Duration{};
  Time taken_in = clock_.now();
  for (Time* free_at : {&intake.in_all, goes_south ? &intake.from_north : &intake.from_south}) {
    *free_at = std::max(*free_at, clock_.now()) + length;
    taken_in = std::max(taken_in, *free_at);
  }
  return taken_in - clock_.now() + delays_.up_to(noise_.row_delay);
}

}  // namespace gridcast::sim
