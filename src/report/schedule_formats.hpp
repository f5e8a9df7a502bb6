// What `gridcast plan` prints.
#pragma once

#include <nlohmann/json.hpp>

#include "report/schedule.hpp"

namespace gridcast::report {

struct ScheduleView {
  std::optional<std::uint32_t> stage;  // Draw and list the flows of this one alone.
};

std::string schedule_text(const Schedule& schedule, const ScheduleView& view);
nlohmann::ordered_json schedule_json(const Schedule& schedule, const ScheduleView& view);

// The grid with an arrow on each link that the flows take, and a key.
std::string draw(const Schedule& schedule, std::span<const verifier::Traffic::Flow> flows);
// A letter for each hop: "EEES".
std::string route_text(const Route& route);

}  // namespace gridcast::report
