// A benchmark on the virtual clock, in this process.
#pragma once

#include "bench/runner.hpp"
#include "gridcast/gridcast.hpp"
#include "sim/noise.hpp"

namespace gridcast::bench {

struct SimulationOptions {
  // For all ranks' real buffers. Steps that do not fit carry provenance instead.
  std::size_t memory = 2'000'000'000;
  // Makes a step's collective. Tests spoil some, to show that the checks can fail.
  std::function<Outcome(Communicator&, const Call&)> run = [](Communicator& on, const Call& call) {
    return on.run(call);
  };
  Duration late{};  // Each wake-up is late by an even draw of up to this.
  sim::Noise noise;
  std::size_t threads = 1;  // See sim::Setup.
};

// A limit on what a row takes in says that each row is a machine, unless a placement was given.
// The nodes are not told the limit.
void fill_in_placement(workload::Workload& workload, const sim::Noise& noise);

Result run_simulated(BenchConfig config, const SimulationOptions& options = {});

}  // namespace gridcast::bench
