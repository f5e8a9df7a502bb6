// A benchmark on real processes, on one machine or many.
#pragma once

#include "bench/runner.hpp"
#include "launch/job_spec.hpp"

namespace gridcast::bench {

// The subcommand that a benchmark's processes are started with.
inline constexpr const char* kRankCommand = "bench-rank";

// This machine's.
struct MachineShare {
  std::size_t processes = 0;
  bool reports = true;
  Placement placement;  // Of the whole job.
};

// `job` gives the machines, the settings, and any program to wrap each rank's command in.
launch::JobSpec job_of_benchmark(launch::JobSpec job, const BenchConfig& config);

// `ready` is called before any process starts, and may refuse by throwing.
Result run_on_processes(const BenchConfig& config, const launch::JobSpec& job,
                        const std::function<void(const MachineShare&)>& ready);

// What each of those processes does with its argument.
void run_rank_process(std::string_view script_line);

}  // namespace gridcast::bench
