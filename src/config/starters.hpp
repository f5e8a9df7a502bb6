// What the environment says of whoever started this process, such as mpirun, srun or torchrun.
#pragma once

#include <optional>
#include <string>

#include "os/command_line.hpp"

namespace gridcast::config {

struct SchedulerTask {
  std::size_t number = 0;
  std::size_t count = 1;
  std::size_t local = 0;  // Its number among the tasks on its host.
  std::string hosts;      // Empty if the starter does not say.
  bool on_one_host = false;
  std::string job;  // The same for the tasks that were started together, and for no others.
};

// Nothing, unless this process is one of several that srun or mpirun started together.
std::optional<SchedulerTask> this_task();
// The variables of such a task's first process, which may be this one's script. Otherwise none.
os::Environment environment_of_task();
// For a launcher that found no others. Throws std::invalid_argument if mpirun may have made some.
void refuse_tasks_without_a_count();

// For a job of one rank that was given no grid. Throws std::invalid_argument if a starter may have
// made several such processes, each of which would give a wrong sum without a word.
void refuse_to_be_one_of_many_lone_jobs(const std::string& program);

}  // namespace gridcast::config
