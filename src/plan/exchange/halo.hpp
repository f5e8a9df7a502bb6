// A halo is an exchange whose pattern follows from the map, so that it needs no census.
#pragma once

#include "plan/problem.hpp"

namespace gridcast::plan {

// What outcomes and the setting `algorithms` call its plan.
inline constexpr std::string_view kHaloAlgorithm = "neighbours";

// The member behind one of a member's sides. It goes by their homes: see Holders::beside().
std::optional<NodeId> halo_peer(const CommTopology& topology, NodeId member, Direction side);

// Whole, and the same for any size of halo: an element is one side of all a node's ranks.
std::shared_ptr<const Trades> halo_trades(const CommTopology& topology);

// `trades` are those, and `side_bytes` is one of their elements.
Problem halo_problem(std::shared_ptr<const Trades> trades, std::size_t side_bytes,
                     std::size_t element);

}  // namespace gridcast::plan
