#include "plan/patterns/packing/subflows.hpp"

#include <bit>
#include <utility>

#include "plan/patterns/pieces.hpp"

namespace gridcast::plan {
namespace {

// By node and then by tree: the bytes of the tree's share that the node and those below it own.
std::vector<std::size_t> blocks_below(const Plan& plan, const Packing& packing) {
  const std::size_t trees = packing.trees();
  std::vector<std::size_t> below(packing.adjacency().shape().size() * trees);
  for (std::size_t tree = 0; tree < trees; ++tree) {
    for (auto [node, range] : pieces_of(plan, share_of(plan.problem(), tree, trees))) {
      while (const std::optional<Direction> up = packing.parent(tree, node)) {
        below[index(node) * trees + tree] += range.size;
        node = packing.adjacency().head(node, *up);
      }
    }
  }
  return below;
}

}  // namespace

Subflows::Subflows(Plan& plan, const Packing* inward, const Packing* outward, std::size_t window) {
  const Packing& either = inward != nullptr ? *inward : *outward;
  const Problem& problem = plan.problem();
  const std::size_t trees = either.trees();
  const std::vector<std::size_t> below =
      problem.blocks.empty() ? std::vector<std::size_t>() : blocks_below(plan, either);
  // A block crosses each link once: away from its owner, or toward it if it is a sum.
  const auto bytes_of = [&](NodeId from, NodeId to, std::uint64_t subflows) {
    if (below.empty()) return std::popcount(subflows) * problem.bytes / trees;
    std::size_t bytes = 0;
    for (; subflows != 0; subflows &= subflows - 1) {
      const std::size_t tree = std::countr_zero(subflows) % kMostTrees;
      const bool goes_up = std::cmp_less(std::countr_zero(subflows), kMostTrees);
      const std::size_t under = below[index(goes_up ? from : to) * trees + tree];
      const bool carries_those = goes_up == (problem.collective == Collective::allgather);
      bytes += carries_those ? under : share_of(problem, tree, trees).size - under;
    }
    return bytes;
  };
  const auto declare = [&](NodeId from, Direction way, std::uint64_t subflows) {
    const NodeId to = either.adjacency().head(from, way);
    const Flow flow = plan.flow(from, to, bytes_of(from, to, subflows), window);
    if (!plan.shows(from) && !plan.shows(to)) return;
    auto& table = plan.shows(from) ? sent_[index(way)] : received_[index(opposite(way))];
    for (; subflows != 0; subflows &= subflows - 1) {
      table[std::countr_zero(subflows)] = subflow(flow, std::countr_zero(subflows));
    }
  };
  const Map& map = plan.actual().map();
  for (const NodeId node : plan.context().members()) {
    for (const Direction way : kDirections) {
      std::uint64_t subflows = inward != nullptr ? inward->to_parent(node, way) : 0;
      if (outward != nullptr) subflows |= std::uint64_t{outward->to_child(node, way)} << kMostTrees;
      if (subflows != 0 && (inward == nullptr || !map.is_cut(node, way))) {
        declare(node, way, subflows);
        continue;
      }
      for (; subflows != 0; subflows &= subflows - 1) declare(node, way, subflows & -subflows);
    }
  }
}

Flow Subflows::from_child(std::size_t tree, Direction way) const {
  return received_[index(way)][tree].value();
}

Flow Subflows::to_child(std::size_t tree, Direction way) const {
  return sent_[index(way)][kMostTrees + tree].value();
}

TreeFlows Subflows::fork(std::size_t subflow, const Table& parent, const Table& children) {
  TreeFlows fork;
  for (const Direction way : kDirections) {
    if (const std::optional<Flow> flow = parent[index(way)][subflow]) fork.parent = flow;
    if (const std::optional<Flow> flow = children[index(way)][subflow])
      fork.children.push_back(*flow);
  }
  return fork;
}

}  // namespace gridcast::plan
