#include "plan/patterns/links/forest.hpp"

#include <algorithm>
#include <bit>

#include "plan/steps.hpp"

namespace gridcast::plan::links {

Forest::Forest(const MemberGraph& graph, Trees trees)
    : arcs_(std::move(trees.parents)), heads_(first_arc(graph.size())), fullest_(trees.fullest) {
  std::vector<TreeSet> users(heads_.size());
  for (std::size_t tree = 0; tree < arcs_.size(); ++tree) {
    for (const Arc arc : arcs_[tree]) {
      if (arc != kNoArc) users[arc] |= TreeSet{1} << tree;
    }
  }
  for (Arc arc = 0; arc < heads_.size(); ++arc) {
    heads_[arc] = graph.head(arc);
    if (users[arc] != 0)
      bundles_.push_back({owner_of(arc), graph.head(arc), graph.route(arc), users[arc]});
  }
  measure_height(graph);
}

void Forest::measure_height(const MemberGraph& graph) {
  take_steps(trees() * graph.size() / 2);
  std::vector<std::size_t> hops(heads_.size());  // By arc.
  for (const Bundle& bundle : bundles_)
    hops[arc(std::countr_zero(bundle.trees), bundle.child)] = bundle.route.hops();
  std::vector<Arc> path;
  for (const std::vector<Arc>& arcs : arcs_) {
    std::vector<std::size_t> depths(graph.size());
    for (Member start = 0; start < graph.size(); ++start) {
      for (Member at = start; depths[at] == 0 && arcs[at] != kNoArc; at = heads_[arcs[at]])
        path.push_back(arcs[at]);
      for (; !path.empty(); path.pop_back())
        depths[owner_of(path.back())] = depths[heads_[path.back()]] + hops[path.back()];
    }
    height_ = std::max(height_, std::ranges::max(depths));
  }
}

// At each relay a packet waits for a few others, of which few are its own tree's. Relays go ahead
// of a node's own packets, so a window that is larger than need be holds those up.
std::size_t window_of(const Forest::Bundle& bundle, std::size_t trees) {
  constexpr std::size_t kPacketsAtRelay = 4;
  const std::size_t relays = std::max<std::size_t>(bundle.route.hops(), 1) - 1;
  const std::size_t more = divide_up(relays * kPacketsAtRelay, trees);
  return std::min(kWindowBetweenNeighbours + more, kLargestWindow);
}

void add_windows(const Forest& forest, Toward toward, std::vector<std::size_t>& by_member) {
  for (const Forest::Bundle& bundle : forest.bundles()) {
    by_member[toward == Toward::parents ? bundle.receiver : bundle.sender] +=
        std::popcount(bundle.trees) * window_of(bundle, forest.trees());
  }
}

std::vector<Seat> declare_flows(Plan& plan, const Forest& forest, Toward toward,
                                const BytesOfEdge& bytes_of) {
  const std::vector<NodeId>& members = plan.context().members();
  std::vector<Seat> seats(forest.trees());
  // A member's input has no arc, and so comes before its children.
  std::vector<std::tuple<std::optional<Arc>, std::size_t, Member, Flow>> operands;
  const auto flows_for = [&](std::size_t tree, Member member) -> TreeFlows& {
    return plan.shows(members[member]) ? seats[tree] : seats[tree].as_deputy[member];
  };
  for (const Forest::Bundle& bundle : forest.bundles()) {
    std::size_t bytes = 0;
    for (TreeSet rest = bundle.trees; rest != 0; rest &= rest - 1)
      bytes += bytes_of(std::countr_zero(rest), bundle.child);
    if (bytes == 0) continue;
    const NodeId sender = members[bundle.sender];
    const NodeId receiver = members[bundle.receiver];
    const std::size_t window = window_of(bundle, forest.trees());
    const Flow flow =
        sender == receiver ? plan.flow(sender, sender, bytes, window)
        : toward == Toward::parents
            ? plan.relayed_flow(sender, receiver, bytes, bundle.route, window)
            : plan.relayed_flow(receiver, sender, bytes, bundle.route.reversed(), window);
    if (!plan.shows(sender) && !plan.shows(receiver)) continue;
    for (TreeSet rest = bundle.trees; rest != 0; rest &= rest - 1) {
      const auto tree = static_cast<std::size_t>(std::countr_zero(rest));
      if (plan.shows(sender)) flows_for(tree, bundle.child).parent = subflow(flow, tree);
      if (!plan.shows(receiver)) continue;
      operands.emplace_back(
          bundle.is_input() ? std::nullopt : std::optional(forest.arc(tree, bundle.child)), tree,
          bundle.parent, subflow(flow, tree));
    }
  }
  std::ranges::sort(operands);
  for (const auto& [arc, tree, member, flow] : operands) {
    flows_for(tree, member).children.push_back(flow);
    if (plan.shows(members[member])) seats[tree].child_members.push_back(owner_of(arc.value()));
  }
  return seats;
}

}  // namespace gridcast::plan::links
