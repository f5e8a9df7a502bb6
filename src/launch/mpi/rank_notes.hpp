// What the servers of PMIx and PMI note of a rank, in the launcher's mailbox. They do so before
// they answer the rank, so the launcher has it by the time that the rank ends.
#pragma once

#include <fmt/format.h>

#include "bootstrap/mailbox.hpp"

namespace gridcast::launch {

enum class MpiStage : std::uint8_t { none, initialized, finalized };

// The launcher's, in a job with spares. They end with the first program, so a second could not
// join.
inline constexpr const char* kNoteOfSpares = "mpi-has-spares";

// The launcher's: the exit status of the first rank that a stop has ended, perhaps unsaved.
inline constexpr const char* kNoteOfUnsavedEnd = "mpi-unsaved-end";

// It is a number, so that a full disk has room for it.
inline std::string note_of_mpi_stage(Rank rank) { return fmt::format("mpi-stage-{}", rank); }

inline void note_mpi_stage(const bootstrap::Mailbox& launcher, Rank rank, MpiStage stage) {
  if (stage == MpiStage::initialized && launcher.read_number(kNoteOfSpares) &&
      launcher.read_number(note_of_mpi_stage(rank)) == static_cast<int>(MpiStage::finalized)) {
    launcher.order_stop({1, fmt::format("rank {} called MPI_Init again, and a job with spares can "
                                        "run only one MPI program",
                                        rank)});
  }
  launcher.leave_number(note_of_mpi_stage(rank), static_cast<int>(stage));
}

// 0 would be a success, and 69 is the provider's (host/mpi_attempt.hpp).
inline void note_mpi_abort(const bootstrap::Mailbox& launcher, Rank rank, int given) {
  const int code = static_cast<unsigned char>(given);
  launcher.order_stop({code == 0 || code == bootstrap::StopOrder::kUnavailable ? 1 : code,
                       fmt::format("rank {} called MPI_Abort({})", rank, given)});
}

}  // namespace gridcast::launch
