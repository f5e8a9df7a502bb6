// The schedules that a report steps through. A result does not hold them, so they are planned
// again.
#pragma once

#include <nlohmann/json.hpp>

#include "report/schedule.hpp"

namespace gridcast::report {

// How a job planned under one of its maps.
struct Period {
  std::uint32_t epoch = 1;
  std::uint32_t timestep = 0;  // The first that ended under it.
  Map map;
  std::vector<std::string> algorithms;  // What each step ran, or empty where that is unknown.
};

nlohmann::json page_schedules(const workload::Workload& workload, std::span<const Period> periods);
nlohmann::json damage_json(const Map& map);
std::string step_title(const workload::WorkloadStep& step);

}  // namespace gridcast::report
