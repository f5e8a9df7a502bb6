// A seeded mix of faults. Every machine of a job draws the same one.
#pragma once

#include <map>
#include <random>

#include "launch/faults/fault.hpp"

namespace gridcast::launch {

struct FaultMix {
  std::uint64_t seed = 1;
  Duration mean_gap = std::chrono::seconds(2);
  Duration longest_pause = std::chrono::seconds(2);  // And the longest stall.
  std::vector<FaultKind> kinds = {FaultKind::kill, FaultKind::pause, FaultKind::restart,
                                  FaultKind::cut,  FaultKind::reset, FaultKind::corrupt,
                                  FaultKind::slow, FaultKind::stall, FaultKind::flap};
};

// Each kill is followed by a restart, and each lasting fault of a link by a heal. The damage at any
// one time, with every troubled link counted as cut, leaves the rest connected and in the majority,
// so a correct job always gets on.
class RandomFaults {
 public:
  // `count` leaves out the repairs. Throws std::invalid_argument if no such fault is survivable.
  RandomFaults(Map map, FaultMix mix, std::size_t count);

  // `after` counts from the previous fault.
  std::optional<TimedFault> next();

 private:
  std::size_t below(std::size_t limit);
  Duration around(Duration mean);
  std::optional<Fault> draw();
  void draw_details(Fault& on_link);
  void plan_flutter(Fault slow, Duration healed);
  void plan_repair(const Fault& fault);
  bool survivable(const Fault& fault) const;

  Map map_;
  FaultMix mix_;
  std::mt19937_64 random_;
  std::size_t left_;
  Duration now_{};
  Duration next_draw_{};
  std::multimap<Duration, Fault> repairs_;
  std::multimap<Duration, Fault> damage_;  // By when the job has surely got over it.
};

}  // namespace gridcast::launch
