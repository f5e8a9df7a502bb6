// The report's table of machines.
#pragma once

#include <nlohmann/json.hpp>

namespace gridcast::report {

// For each machine that a result measured: its name, the means of its timesteps' figures, its
// longest stall, and how many slow timesteps name it. Throws as result_file.hpp says.
nlohmann::json page_machines(const nlohmann::json& result);

}  // namespace gridcast::report
