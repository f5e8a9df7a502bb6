// Everything that may have slowed one timestep, each with the seconds that it can account for.
#pragma once

#include "bench/results/result.hpp"

namespace gridcast::bench {

// From what the ranks and launchers measured: the machines' CPUs, and the paths between them.
std::vector<Cause> measured_suspects(const workload::Workload& workload, const RunInfo& run_info,
                                     const TimestepResult& timestep);

// The faults that were struck, or else the nodes that left or came by themselves. Nothing measures
// what a new map costs, so it is taken to account for the whole `excess`, in seconds.
std::vector<Cause> fault_suspects(const Result& result, const TimestepResult& timestep,
                                  double excess);

// A link that nodes found bad, or any other new map. These follow from stalls and starvation too,
// and so are worth naming only where nothing was measured.
std::optional<Cause> symptom(const Result& result, const TimestepResult& timestep, double excess);

const MapInUse& map_after(const Result& result, const TimestepResult& timestep);
std::string machine_text(const RunInfo& run_info, std::size_t machine);  // "machine 3 (n3)"

}  // namespace gridcast::bench
