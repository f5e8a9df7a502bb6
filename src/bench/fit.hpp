// Whether a workload suits this machine, and at what scale it would.
#pragma once

#include <functional>

#include "workload/workload.hpp"

namespace gridcast::bench {

using WorkloadAtScale = std::function<workload::Workload(std::size_t scale)>;

struct MachineResources {
  std::size_t memory = 0;
  std::size_t cores = 1;
};

// Throws std::invalid_argument, with a scale that would fit, if `processes` of its ranks do not.
void check_memory(const WorkloadAtScale& workload, std::size_t scale, std::size_t processes,
                  const MachineResources& machine);

// The least round scale at which the whole job fits, and the cores can keep up with the links.
std::size_t fitting_scale(const WorkloadAtScale& workload, const MachineResources& machine);

}  // namespace gridcast::bench
