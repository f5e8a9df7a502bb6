// Why a timestep was slow.
//
// When one machine or link holds a collective up, all the others wait for it, so waiting is no
// evidence, and neither is a low rate. Each suspect is instead something that only a culprit has,
// with an estimate of the seconds that it can account for. It is named if those are a fair part of
// the time that the timestep lost. If no suspect's are, none is named.
#pragma once

#include "bench/results/result.hpp"

namespace gridcast::bench {

// Those that missed their window, or took clearly longer than the bound or than the run's median.
std::vector<SlowTimestep> explain(const workload::Workload& workload, const Result& result);

}  // namespace gridcast::bench
