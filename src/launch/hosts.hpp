// Host lists, and what Slurm or mpirun says about this task.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace gridcast::launch {

// Reads "a,b", Slurm's "rack[1-2]-n[01-08,12]", or a file of such lines with # comments.
// The file may be one for mpirun.
// Throws std::invalid_argument.
std::vector<std::string> expand_hosts(const std::string& list);

struct SchedulerTask {
  std::size_t number = 0;
  std::size_t count = 1;
  std::size_t local = 0;  // Its number among the tasks on its host.
  std::string hosts;      // Empty if the starter does not say.
};

// Nothing, unless this process is one of several that srun or mpirun started together.
std::optional<SchedulerTask> this_task();

// The first address of `host`, in numeric form. Throws std::invalid_argument.
std::string numeric_address(const std::string& host);
bool is_this_machine(const std::string& host);

}  // namespace gridcast::launch
