// Each member plans for itself, and keeps only its own lanes. These let all check that their
// programs fit together, without seeing each other's.
#pragma once

#include "plan/routing.hpp"

namespace gridcast::plan {

// Of every flow on the grid: its ends, its bytes, its window and its routes.
std::uint64_t hash_of_flows(const Demand& demand, const Routing& routing);

// Of what this node's lanes write to each channel, and expect from each. A channel's two ends give
// the same term if their lanes agree.
std::uint64_t hash_of_channels(const Program& program, NodeId self);

}  // namespace gridcast::plan
