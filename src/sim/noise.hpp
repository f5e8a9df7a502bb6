// What busy virtual machines do to a job. They hold the nodes that its placement says, or a row
// each if that has only one machine. "Row" in the names below means a machine.
#pragma once

#include <map>
#include <vector>

#include "grid/placement.hpp"
#include "sim/clock.hpp"

namespace gridcast::sim {

struct Noise {
  // On `stolen_rows` machines, spread evenly, the host takes each core away for this share of the
  // time, for `stolen_burst` at once. That stops the four neighbouring nodes that run on it.
  double stolen_share = 0;
  Duration stolen_burst = std::chrono::milliseconds(20);
  std::size_t stolen_rows = 8;

  // A machine takes in the other rows' packets one after another, at this many bytes a second.
  // 0 is no limit. Each packet then takes an even draw of up to `row_delay` more.
  double row_intake = 0;
  Duration row_delay{};
  // The path between two machines carries nothing for 2% of the time, in stalls that are this long
  // on average. One in seven is more than twice as long.
  Duration row_stall{};
};

class NoisyMachines {
 public:
  NoisyMachines(const Noise& noise, const Shape& shape, const Placement& placement, Clock& clock,
                std::uint64_t seed);

  // How long a packet of this size, which is sent now, spends between two neighbours' machines.
  Duration transit(NodeId from, NodeId to, std::size_t bytes);
  bool has_quiet_paths() const {
    return noise_.row_intake == 0 && noise_.row_delay + noise_.row_stall == Duration{};
  }

 private:
  using Path = std::pair<std::size_t, std::size_t>;  // From one machine to another.

  void steal_cores(const Shape& shape, std::size_t machine);
  void stall_paths(const Shape& shape);
  Duration exponential(Duration mean);
  // Calls `begin` with the end of each burst, for ever.
  void repeat(double share, Duration burst, Duration after, const std::function<void(Time)>& begin);

  Noise noise_;
  Placement placement_;
  Clock& clock_;
  // Apart, so that a seed gives the same bursts whatever packets are sent.
  Random bursts_;
  Random delays_;
  // When a machine will have taken in all that has been sent to it, and all on one path.
  std::vector<Time> machine_free_at_;
  std::map<Path, Time> path_free_at_;
};

}  // namespace gridcast::sim
