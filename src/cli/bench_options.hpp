// The command line of `gridcast bench`.
#pragma once

#include "bench/sweep.hpp"
#include "cli/job_options.hpp"
#include "sim/noise.hpp"

namespace gridcast::cli {

inline constexpr const char* kSweepGrid = "4x4";

struct BenchOptions {
  std::string file;
  std::optional<std::size_t> scale = 1;  // Empty: whatever suits the machine.
  std::optional<std::uint32_t> timesteps;
  std::optional<std::uint64_t> seed;
  std::optional<Duration> window;
  bool drops_faults = false;
  bool simulate = false;
  std::size_t threads = 1;
  Duration late{};
  sim::Noise noise;
  std::string json;
  std::string history;
  std::string timestep_log;
  bool creates = false;
  bool resumes = false;
  std::optional<Duration> hang_timeout;
  bool sweeps = false;
  bench::SizeSweep sweep;
  launch::JobSpec job;
  RandomFaultOptions random;
};

void add_bench_options(CLI::App& command, BenchOptions& options);

}  // namespace gridcast::cli
