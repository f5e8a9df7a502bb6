// What a person reads while a workload runs, and after.
#pragma once

#include "bench/conductor.hpp"

namespace gridcast::bench {

// Each line starts with `prefix`.
void print_heading(const Workload& workload, bool simulated, std::string_view prefix);
// A line for each timestep, or for some if they come quickly.
Progress timestep_printer(const Workload& workload, const Script& script);
void print_strike(const Strike& strike);
void print_summary(const Workload& workload, const Result& result);
// Notices, problems, and whether every promise held.
void print_verdict(const Result& result);

}  // namespace gridcast::bench
