// Short ways to write a workload and simulate it.
#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "bench/simulated_job.hpp"

namespace gridcast::bench {

// The arguments are the insides of TOML's inline tables and arrays.
inline std::string workload_text(std::string_view grid, std::string_view steps,
                                 std::string_view faults = "", int timesteps = 2) {
  return fmt::format(
      "name = 'test'\nseed = 7\ntimesteps = {}\ngrid = {{{}}}\nstep = [{}]\nfault = [{}]\n",
      timesteps, grid, steps, faults);
}

inline BenchConfig produce(const std::string& text) {
  BenchConfig config{.workload = workload::parse_workload(text, "test.toml")};
  config.script = workload::write_script(config.workload);
  return config;
}

inline Result rehearse(const std::string& text, const SimulationOptions& options = {}) {
  return run_simulated(produce(text), options);
}

inline std::vector<std::uint64_t> digests(const TimestepResult& timestep) {
  std::vector<std::uint64_t> all;
  all.reserve(timestep.steps.size());
  for (const StepResult& step : timestep.steps) all.push_back(step.digest);
  return all;
}

inline constexpr const char* kEveryCollective = R"(
  {op = 'broadcast', bytes = '40kB', root = 'rotate', repeat = 2},
  {op = 'scatter', bytes = '40kB', skew = 1.0},
  {op = 'gather', bytes = '40kB', root = 'zipf', over = 'rows'},
  {op = 'allgather', bytes = '20B', type = 'i32', over = 'columns'},
  {op = 'reduce', bytes = '40kB', type = 'f32', reduce = 'prod'},
  {op = 'allreduce', bytes = '40kB', in_place = true},
  {op = 'reduce_scatter', bytes = '40kB', type = 'i64', reduce = 'max', over = 'rows'},
  {op = 'halo', bytes = '4kB'},
  {op = 'barrier', over = 'columns'},
  {op = 'compute', time = '20ms', skew = 1.0})";

}  // namespace gridcast::bench
