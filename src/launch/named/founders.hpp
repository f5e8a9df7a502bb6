// With which machines an attempt of a named run begins. Sets of machines have a flag for each.
#pragma once

#include "launch/layout.hpp"

namespace gridcast::launch {

// The nodes of all other machines, less those that were declared dead.
std::vector<NodeId> nodes_outside(const std::vector<bool>& machines, const JobSpec& job,
                                  const JobLayout& layout);

// Why these machines cannot hold every rank between them. Empty if they can.
std::string lack_of_nodes(const std::vector<bool>& machines, const JobSpec& job,
                          const JobLayout& layout);

std::size_t home_of_rank_0(const JobSpec& job, const JobLayout& layout);  // A machine.

}  // namespace gridcast::launch
