// Who held which ranks under each map of a result, and what the takeovers cost.
#pragma once

#include "report/page_schedules.hpp"

namespace gridcast::report {

// Null for a job without spares.
nlohmann::json page_spares(const nlohmann::json& result, const workload::Workload& workload,
                           const std::vector<Period>& periods);

}  // namespace gridcast::report
