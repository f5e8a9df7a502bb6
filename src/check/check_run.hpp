// Starts a probe for each node of a job, keeps all machines' probes in step, and collects what they
// measured. Every machine ends with the same Measurements.
#pragma once

#include "check/measurements.hpp"
#include "grid/placement.hpp"
#include "launch/job_spec.hpp"

namespace gridcast::check {

struct CheckRun {
  Measurements measurements;
  int signal = 0;       // That interrupted it.
  bool reports = true;  // See launch::Launcher::reports().
  Placement placement;  // That a job would be given on these machines.
};

// The job's program holds only the words to put before each probe's command, if any.
CheckRun take_survey(launch::JobSpec job, Duration load_time);

}  // namespace gridcast::check
