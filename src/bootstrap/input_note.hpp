// A process only ever holds a rank whose standard input it was started with.
//
// Rank 0 has the job's input and the others have none, but with spares only join() tells a
// process its rank. If that rank has the other kind of input, join() does not return:
//
//   1. The process leaves this note for its launcher.
//   2. If the job's input has turned out to be empty, the launcher waives it, and that is all.
//   3. Otherwise the launcher starts the command a second time, with the rank's input.
//   4. That process attaches to the node as a local rank does, and holds the rank. The first only
//      hosts the node from then on, and none of its program runs again.
//
// The node keeps its links, its votes and its records throughout, so no map changes.
#pragma once

#include "bootstrap/mailbox.hpp"

namespace gridcast::bootstrap {

struct InputNote {
  // Variables, since a script's programs inherit them with the input. The first is one of the two
  // kinds, or empty if all ranks have the same. The second is a second process's `stage`.
  static constexpr const char* kKindVariable = "GRIDCAST_STARTED_WITH";
  static constexpr const char* kStageVariable = "GRIDCAST_STARTED_FOR_STAGE";
  static constexpr const char* kRank0s = "input";
  static constexpr const char* kNone = "none";

  bool is_rank_0 = false;
  std::string stage;  // The name of the join() that has been given the rank.

  auto fields() { return std::tie(is_rank_0, stage); }

  // For the process.
  static bool own_input_suits(Rank rank);
  bool leave(const Mailbox& launcher, int process) const;
  // Also draws the launcher's eye to the note.
  static bool is_waived(const Mailbox& launcher, int process);

  // For the launcher, which removes a note with the process's stages.
  static bool may_have_come(const Mailbox& mailbox);
  static std::optional<InputNote> read(const Mailbox& mailbox, int process);
  static void waive(const Mailbox& mailbox, int process);
};

}  // namespace gridcast::bootstrap
