// Communicators know nothing of each other. But where one is a row, the other rows are most likely
// running the same collective, from the same rank, and their ports are no more idle than its own.
#pragma once

#include "plan/context.hpp"

namespace gridcast::plan::row {

// That load, as Demand::others wants it, if the members lie in one row. A wrong guess makes relays
// longer than they need be, and no more.
std::vector<std::size_t> load_of_other_rows(const PlanContext& context, const Problem& problem);

}  // namespace gridcast::plan::row
