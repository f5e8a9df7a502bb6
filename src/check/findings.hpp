// Judges what was measured. The check passes if there is no finding.
#pragma once

#include "check/forecast.hpp"

namespace gridcast::check {

// docs/cluster.md lists these thresholds, and journal/decisions/check.md says where they come from.
inline constexpr double kSlowShare = 0.5;    // Of the median of like paths.
inline constexpr double kMostStolen = 0.10;  // Of a machine's CPU time.
inline constexpr double kMostLate = 0.10;    // Of a machine's wake-ups.

struct Finding {
  enum class Kind : std::uint8_t {
    unfinished,
    crossed_wire,
    broken_link,
    slow_link,
    slow_machine,
    starved_machine,
    too_little_capacity,
    missed_window,
  };

  Kind kind{};
  std::string text;
  std::vector<std::size_t> machines;  // To blame: one, or the two ends of a path.
  std::vector<Link> links;
};

std::string_view name(Finding::Kind kind);

// About the links and the machines, whatever they are to run.
std::vector<Finding> judge(const Measurements& measurements, const Capacities& capacities);
// About one workload on them.
std::vector<Finding> judge(const Measurements& measurements, const Capacities& capacities,
                           const Forecast& forecast);

// "ocean03 takes in", or "link 27>28 carries".
std::string describe(const SharedResource& resource, const Measurements& measurements,
                     const Capacities& capacities);

}  // namespace gridcast::check
