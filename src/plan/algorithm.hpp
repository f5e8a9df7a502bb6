// The table of algorithms. A new one is a file in algorithms/ and a line in algorithm.cpp.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "plan/cost.hpp"
#include "plan/plan.hpp"

namespace gridcast::plan {

struct Algorithm {
  std::string_view name;
  std::vector<Collective> collectives;
  std::string_view summary;
  // Nothing if it cannot run here. It should keep what it finds in PlanContext::layout.
  std::optional<Cost> (*cost)(const PlanContext&, const Problem&) = nullptr;
  // What `cost` will be at least, found without laying anything out. If that already loses, `cost`
  // is never asked. Every node replans after every fault, so give one if `cost` has a layout.
  Cost (*least_cost)(const PlanContext&, const Problem&) = nullptr;
  void (*write)(Plan&) = nullptr;
  // Gains an algorithm to compare with, which no job gets by surprise. Off so that the cheapest is
  // chosen. Turn it on for a foil, or for one that is too slow to plan: `naive` and `direct` give
  // their figures. See journal/decisions/form-of-plans.md.
  bool only_when_asked = false;
  // Where this holds, only an algorithm that is asked for is chosen instead. It is for costs that
  // rivals cannot see, such as what their relays do to other communicators.
  bool (*is_only_choice)(const PlanContext&) = [](const PlanContext&) { return false; };
  // Whether it adapts its allreduce to a moved rank where there are no routers. In a job with
  // spares that makes it the only choice for a long one (see patterns/relayed_rings.hpp).
  bool follows_moved_ranks = false;
  std::size_t least_ports = 1;  // That a node needs for it.

  bool serves(Collective collective) const;
};

// What no algorithm can beat for a whole vector: a start for a `least_cost`.
Cost bound_of(const PlanContext& context, const Problem& problem);

// Where two predict the same time, the earlier is chosen. Two may share a name, if one layout does
// not suit every grid.
std::span<const Algorithm> algorithms();

// What a user may ask for, on nodes with so many ports. Empty for a collective that moves no data.
std::vector<std::string_view> algorithm_names(Collective collective, std::size_t ports = 1);

// Whether the whole vector starts or ends at the root.
constexpr bool is_one_piece(Collective collective) {
  return collective == Collective::broadcast || collective == Collective::reduce;
}

constexpr bool combines(Collective collective) {
  return collective == Collective::reduce || collective == Collective::allreduce ||
         collective == Collective::reduce_scatter;
}

}  // namespace gridcast::plan
