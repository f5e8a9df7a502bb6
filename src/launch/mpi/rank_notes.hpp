// What the servers of PMIx and PMI note of a rank, in the launcher's mailbox. They do so before
// they answer the rank, so the launcher has it by the time that the rank ends.
#pragma once

#include <fmt/format.h>

#include "bootstrap/mailbox.hpp"

namespace gridcast::launch {

// It is there from MPI_Init to MPI_Finalize.
inline std::string note_of_open_mpi(Rank rank) { return fmt::format("in-mpi-{}", rank); }

// 0 would be a success, and 69 is the provider's (host/mpi_attempt.hpp).
inline void note_mpi_abort(const bootstrap::Mailbox& launcher, Rank rank, int given) {
  const int code = static_cast<unsigned char>(given);
  launcher.order_stop({code == 0 || code == bootstrap::StopOrder::kUnavailable ? 1 : code,
                       fmt::format("rank {} called MPI_Abort({})", rank, given)});
}

}  // namespace gridcast::launch
