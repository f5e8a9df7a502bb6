// Decides whether a rank leaves the job or dies, from how its process ends.
//
// `return 3` and `return 0` from main destroy a communicator alike, and only the exit status tells
// them apart. So when the last communicator goes, the node runs on until one of these comes:
//
//   exit(0)                        the rank leaves, as it does if it has destroyed nothing
//   any other exit                 it dies with its process, so the launcher sees it end first
//   a second, or another join()    it leaves, since the program evidently goes on
//
// After expect_exit(), that second becomes 21.
// If an exception unwound past the last communicator, the rank dies in each case.
// The world's leave() comes before all that, and waits for none of it.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast::runtime {

// Under another launcher, whose ranks may be waiting for this one elsewhere, nothing is put off,
// and an exit never waits to leave.
enum class LauncherKind : std::uint8_t { own, other };

void arrange_departure(const Communicator& world, LauncherKind launcher);

// Before a join(): the node of an earlier one must give up its addresses.
void finish_departures();

// For a process that is about to end. It waits until its log is written, which a reader may put off
// for any time. Its node then falls silent, so that the other ranks go on without it.
void write_last_lines();

// As exit() begins, and so before the program's own handlers, which may take any time.
void note_exit_status(int status);

// During exit(), for each join() of this process (runtime/exit_guard.hpp).
void halt_nodes_with_calls_open();

}  // namespace gridcast::runtime
