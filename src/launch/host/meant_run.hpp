// Which run a name stands for. A folder that was not emptied may still hold an earlier run with the
// same name and command, and what it records says nothing about this one.
#pragma once

#include <span>

#include "launch/host/named_run.hpp"

namespace gridcast::launch {

// `disks` has a report for each machine, even one that has not been heard of.

// The run that most of the machines have. Failing that, one that is open comes before one that has
// ended, then that with more attempts, and then that with more disks. It is 0 if none has a record.
std::uint64_t meant_run(std::span<const DiskReport> disks);

// Whether all are read, and hold one run at most. A new run is on one disk only. So until then, a
// machine with an empty folder cannot tell that a run which has ended is its own.
bool hold_no_second_run(std::span<const DiskReport> disks);

// Why a machine whose folder is not of the meant run is refused.
std::string another_run(const NamedRun& named);

// Whether the sender's disk ends the run that this machine's own disk has, as it is there now.
bool ends_run_on(const DiskReport& own, const std::optional<DiskReport>& senders);

}  // namespace gridcast::launch
