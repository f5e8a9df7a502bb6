// An MPI cannot go on without a rank or a message, and most calls have no way to say so.
#pragma once

#include <string_view>

#include "gridcast/gridcast.hpp"

namespace gridcast::ofi {

// For a mistake that another attempt would repeat. It ends the job.
[[noreturn]] void refuse_job(std::string_view reason);
// For a fault. Its exit code tells the launcher that the program is not to blame.
[[noreturn]] void end_attempt(const Outcome& failure);

inline void require_success(const Outcome& outcome) {
  if (!outcome) end_attempt(outcome);
}

}  // namespace gridcast::ofi
