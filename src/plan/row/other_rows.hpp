// Communicators know nothing of each other. But where one is a row, the other rows are most likely
// running the same collective, from the same rank, and their ports are no more idle than its own.
#pragma once

#include "plan/plan.hpp"

namespace gridcast::plan::row {

// Tells routing of that load, if the members lie in one row. A wrong guess makes relays longer than
// they need be, and no more.
void expect_other_rows(Plan& plan);

}  // namespace gridcast::plan::row
