// What a person reads while a workload runs, and after.
#pragma once

#include "bench/runner.hpp"

namespace gridcast::bench {

// Each line starts with `prefix`.
void print_heading(const workload::Workload& workload, bool simulated, std::string_view prefix);
// A line for each timestep, or for some if they come quickly.
ProgressCallback timestep_printer(const workload::Workload& workload,
                                  const workload::Script& script);
void print_strike(const InjectedFault& strike);
void print_summary(const workload::Workload& workload, const Result& result);
// Notices, problems, and whether every promise held.
void print_verdict(const Result& result);

}  // namespace gridcast::bench
