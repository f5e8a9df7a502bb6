// What a host remembers between attempts belongs to one run: its progress, its input, its failures
// and the machines that it blames. The run's name may be used again while the host still waits.
//
// So its status names that run. Hosts of another run take nothing from such a status, and a host
// that finds another run in its own run's place ends.
#pragma once

#include "launch/host/held_place.hpp"

namespace gridcast::launch {

// Whether this launcher must pass over that status. Never in a job with no name.
bool remembers_another_run(const LauncherView& launcher, const LauncherStatus& status);

// In each tick of a named run. A host is bound to a run by its first attempt, or by hearing from a
// host that has had one.
void note_remembered_run(const LauncherView& launcher);

// Why this host cannot go on with the run that a disk or an offer shows. Empty if it can.
std::string objection_to_run(const NamedRun& named, std::uint64_t run);

}  // namespace gridcast::launch
