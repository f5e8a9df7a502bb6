// The flows and lanes that carry a collective's two streams along a line.
#pragma once

#include "plan/plan.hpp"

namespace gridcast::plan::row {

// A node's windows stay within bounds if this many packets would.
inline constexpr std::size_t kMostWindowPackets = 172;

// `line` fixes the order of combining. Real cuts decide only how hops are split.
void write_lanes(Plan& plan, const std::vector<NodeId>& line);

}  // namespace gridcast::plan::row
