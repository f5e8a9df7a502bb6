// Which faults moved ranks, and what each cost. It goes by a result's maps and strikes.
#pragma once

#include "bench/results/result.hpp"

namespace gridcast::bench {

std::vector<Takeover> find_takeovers(const Result& result, const workload::Workload& workload);

}  // namespace gridcast::bench
