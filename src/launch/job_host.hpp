// One machine's share of a job, for as long as its command runs. It makes that machine's launchers.
#pragma once

#include <functional>
#include <memory>

#include "launch/job_spec.hpp"

namespace gridcast::launch {

// It outlasts a named run's attempts, and so need not find out again which machines are lost.
class JobHost {
 public:
  explicit JobHost(const JobSpec& job);
  ~JobHost();

  // Calls `launch` for each place that this machine gets, with the job as it is there, or at once
  // if there are no standby machines. Returns its exit code, or the run's if this machine is
  // waiting then. A negative code ends nothing on other machines. A named run waits out
  // whatever is os::Unavailable.
  int in_a_place(const std::function<int(const JobSpec&)>& launch);

 private:
  void join_pool();

  const JobSpec job_;
  std::unique_ptr<PlaceKeeper> standby_;
};

}  // namespace gridcast::launch
