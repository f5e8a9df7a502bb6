// One collective over a range of sizes, with the flags and columns of NVIDIA's nccl-tests.
#pragma once

#include "bench/runner.hpp"
#include "config/settings.hpp"

namespace gridcast::bench {

struct SizeSweep {
  workload::WorkloadStep step;  // But for its size and repeats.
  std::size_t least_bytes = 8;
  std::size_t most_bytes = 32 << 20;
  std::size_t factor = 2;
  std::size_t increment = 0;  // If given, sizes grow by this and not by the factor.
  std::uint32_t iterations = 5;
  std::uint32_t warm_ups = 1;

  // One timestep, whose steps must be kept apart. Throws std::invalid_argument.
  workload::Workload workload(const config::Settings& grid, std::size_t scale) const;
  // Prints the table's head at once, and a row as each size is done.
  ProgressCallback printer(const workload::Workload& workload, const workload::Script& script,
                           bool emulated) const;
  void print_foot(const workload::Workload& workload, const Result& result) const;
};

}  // namespace gridcast::bench
