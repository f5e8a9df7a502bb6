// What a machine does in a launcher's stead while it has none.
#pragma once

#include "launch/cluster/standby_folder.hpp"
#include "launch/named/named_run.hpp"

namespace gridcast::launch {

constexpr Duration kBetweenLooks = std::chrono::milliseconds(100);
constexpr int kLooksToSettle = 25;  // By then all hosts have heard of a change.

// Unlike fmt, this does not throw if standard error cannot be written.
void say(const std::string& news);
// Says that the stop signal has ended the run here, and gives the exit code.
int end_without_a_save(const NamedRun& named);
// So `gridcast stop` still reaches a process whose output is stalled.
void keep_until_next_folder(const JobSpec& job, const std::shared_ptr<StandbyFolder>& folder);

}  // namespace gridcast::launch
