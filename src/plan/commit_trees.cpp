#include "plan/commit_trees.hpp"

#include <algorithm>
#include <utility>

namespace gridcast::plan {
namespace {

NodeId farthest(const Paths& paths, const std::vector<NodeId>& members) {
  return std::ranges::max(members, {}, [&](NodeId node) { return paths.distance(node); });
}

// Hops from the moment that the call root sends its word until all members know of the commit.
int hops_to_commit(const Paths& calls, const Paths& commits, const std::vector<NodeId>& members) {
  int counted = 0;
  for (const NodeId node : members) {
    counted = std::max(counted, calls.distance(node) + commits.distance(node));
  }
  return counted + commits.distance(farthest(commits, members));
}

// A way round costs a few latencies. A slow link may be one that loses packets, or has a long
// queue, and every collective would wait for it.
Map without_slow_links(const Map& map) {
  std::vector<Link> slow;
  for (const auto& [link, share] : map.rates().slow_links()) slow.push_back(link);
  return map.sparing(std::move(slow));
}

using MembersRounds = std::vector<std::pair<NodeId, std::vector<Partners>>>;

MembersRounds rounds_of(const Map& map, const std::vector<NodeId>& members) {
  constexpr std::size_t kMostMembers = 16;
  if (members.size() > kMostMembers) return {};
  const auto position = [&](NodeId node) {
    return std::array{map.shape().row(node), map.shape().column(node)};
  };
  MembersRounds all;
  for (const NodeId member : members) {
    std::vector<Partners>& rounds = all.emplace_back(member, std::vector<Partners>()).second;
    std::size_t reached = 1;
    for (const int across : {0, 1}) {
      const auto is_in_line = [&](NodeId node) {
        return position(node)[across] == position(member)[across];
      };
      Partners near;
      for (const Direction link : kDirections) {
        const std::optional<NodeId> next = map.across(member, link);
        if (next && is_in_line(*next) && std::ranges::count(members, *next) > 0)
          near.push_back({*next, link});
      }
      const std::size_t length = std::ranges::count_if(members, is_in_line);
      reached *= length;
      if (length == 4 && near.size() == 2) {
        const auto first_pair = [&](NodeId node) { return position(node)[1 - across] / 2; };
        if (first_pair(near[0].node) != first_pair(member)) std::swap(near[0], near[1]);
        rounds.insert(rounds.end(), {{near[0]}, {near[1]}});
      } else if (length != near.size() + 1) {
        return {};
      } else if (length > 1) {
        rounds.push_back(std::move(near));
      }
    }
    if (reached != members.size()) return {};
  }
  return all;
}

}  // namespace

Leaf Leaf::nearest(const Map& map, const std::vector<NodeId>& members, NodeId node) {
  const auto is_member = [&](NodeId other) { return std::ranges::binary_search(members, other); };
  for (const Direction hop : kDirections) {
    const std::optional<NodeId> next = map.across(node, hop);
    if (next && is_member(*next) && map.rates().of({node, *next}) == Share::full)
      return {node, *next, Route(hop)};
  }
  const Paths paths(without_slow_links(map), node);
  const NodeId parent = *std::ranges::find_if(paths.order(), is_member);
  return {node, parent, paths.route(parent)};
}

// The member nearest to the middle of the members' bounding box. Cuts play no part in the choice,
// since a reduction's order may follow from it.
NodeId CommitTrees::call_root(const Map& map, const std::vector<NodeId>& members) {
  const Shape& shape = map.shape();
  const auto column = [&](NodeId node) { return shape.column(node); };
  const auto [west, east] = std::ranges::minmax(members, {}, column);
  const int twice_row = shape.row(members.front()) + shape.row(members.back());
  const int twice_column = column(west) + column(east);
  return std::ranges::min(members, {}, [&](NodeId node) {
    return std::abs(2 * shape.row(node) - twice_row) + std::abs(2 * column(node) - twice_column);
  });
}

CommitTrees::CommitTrees(const Map& map, const std::vector<NodeId>& members)
    : map_(without_slow_links(map)),
      calls_(map_, members, call_root(map, members)),
      commits_(commit_tree(map_, members, calls_)),
      rounds_(rounds_of(map_, members)) {}

std::optional<std::vector<Partners>> CommitTrees::rounds(NodeId member) const {
  const auto found = std::ranges::find(rounds_, member, &MembersRounds::value_type::first);
  return found == rounds_.end() ? std::nullopt : std::optional(found->second);
}

CommitTrees::Tree CommitTrees::commit_tree(const Map& map, const std::vector<NodeId>& members,
                                           const Tree& calls) {
  Tree far(map, members, farthest(calls.paths(), members));
  if (hops_to_commit(calls.paths(), far.paths(), members) <
      hops_to_commit(calls.paths(), calls.paths(), members)) {
    return far;
  }
  return calls;
}

CommitTrees::Tree::Tree(const Map& map, const std::vector<NodeId>& members, NodeId root)
    : paths_(map, root),
      is_member_(map.shape().size()),
      above_(map.shape().size(), root),
      first_child_(above_.size(), root),
      next_sibling_(above_.size(), root) {
  for (const NodeId node : members) is_member_[index(node)] = true;
  for (const NodeId node : paths_.order()) {
    if (node == root) continue;
    const NodeId parent = paths_.parent(node);
    above_[index(node)] = is_member_[index(parent)] ? parent : above_[index(parent)];
  }
  for (auto member = members.rbegin(); member != members.rend(); ++member) {
    if (*member == root) continue;
    next_sibling_[index(*member)] =
        std::exchange(first_child_[index(above_[index(*member)])], *member);
  }
}

Branch CommitTrees::Tree::branch(const Map& map, NodeId member) const {
  Branch branch;
  if (member != paths_.source()) {
    branch.parent = paths_.route(above_[index(member)], member).reversed();
  }
  for (NodeId child = first_child_[index(member)]; child != paths_.source();
       child = next_sibling_[index(child)]) {
    branch.children.push_back(paths_.route(member, child));
  }
  for (const Direction hop : kDirections) {
    const std::optional<NodeId> next = map.across(member, hop);
    if (next && is_member_[index(*next)] && above_[index(*next)] != member) {
      branch.shortcuts.emplace_back(hop);
    }
  }
  return branch;
}

}  // namespace gridcast::plan
