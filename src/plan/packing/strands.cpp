#include "plan/packing/strands.hpp"

#include <bit>

namespace gridcast::plan {

Strands::Strands(Plan& plan, const Packing* inward, const Packing* outward, std::size_t window) {
  const Packing& either = inward != nullptr ? *inward : *outward;
  const auto declare = [&](NodeId from, Direction way, std::uint64_t strands) {
    const NodeId to = either.wiring().head(from, way);
    const Flow flow = plan.flow(from, to, window);
    plan.weigh(flow, std::popcount(strands), either.trees());
    if (!plan.shows(from) && !plan.shows(to)) return;
    auto& table = plan.shows(from) ? sent_[index(way)] : received_[index(opposite(way))];
    for (; strands != 0; strands &= strands - 1) {
      table[std::countr_zero(strands)] = strand(flow, std::countr_zero(strands));
    }
  };
  const Map& map = plan.actual().map();
  for (const NodeId node : plan.ground().members()) {
    for (const Direction way : kDirections) {
      std::uint64_t strands = inward != nullptr ? inward->to_parent(node, way) : 0;
      if (outward != nullptr) strands |= std::uint64_t{outward->to_child(node, way)} << kMostTrees;
      if (strands != 0 && !map.is_cut(node, way)) {
        declare(node, way, strands);
        continue;
      }
      for (; strands != 0; strands &= strands - 1) declare(node, way, strands & -strands);
    }
  }
}

Flow Strands::from_child(std::size_t tree, Direction way) const {
  return received_[index(way)][tree].value();
}

Flow Strands::to_child(std::size_t tree, Direction way) const {
  return sent_[index(way)][kMostTrees + tree].value();
}

Fork Strands::fork(std::size_t strand, const Table& parent, const Table& children) {
  Fork fork;
  for (const Direction way : kDirections) {
    if (const std::optional<Flow> flow = parent[index(way)][strand]) fork.parent = flow;
    if (const std::optional<Flow> flow = children[index(way)][strand])
      fork.children.push_back(*flow);
  }
  return fork;
}

}  // namespace gridcast::plan
