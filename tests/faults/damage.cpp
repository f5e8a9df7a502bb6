#include "damage.hpp"

namespace gridcast::faults {
namespace {

template <class T>
void set_member(std::set<T>& set, const T& value, bool member) {
  if (member) {
    set.insert(value);
  } else {
    set.erase(value);
  }
}

}  // namespace

Damage::Damage(const Map& first_map) : first_map_(first_map) {
  for (const NodeId node : first_map.live_nodes()) main_part_.insert(node);
  never_out_ = main_part_;
}

void Damage::set_away(NodeId node, bool away) { set_member(away_, node, away); }

void Damage::set_cut(Link link, bool cut) {
  set_member(cuts_, Link(std::minmax(link.first, link.second)), cut);
}

std::set<NodeId> Damage::part_around(NodeId start) const {
  std::set<NodeId> part = {start};
  for (std::vector<NodeId> edge = {start}; !edge.empty();) {
    const NodeId node = edge.back();
    edge.pop_back();
    for (const Direction direction : kDirections) {
      const std::optional<NodeId> next = first_map_.across(node, direction);
      if (!next || away_.contains(*next) || is_cut({node, *next})) continue;
      if (part.insert(*next).second) edge.push_back(*next);
    }
  }
  return part;
}

std::set<NodeId> Damage::only_reached_over(Link link) const {
  if (is_cut(link) || !in_main_part(link.first) || !in_main_part(link.second)) return {};
  Damage without = *this;
  without.set_cut(link, true);
  std::set<NodeId> beyond = without.part_around(link.second);
  return beyond.contains(link.first) ? std::set<NodeId>() : beyond;
}

std::vector<NodeId> Damage::reassess() {
  std::set<NodeId> best;
  std::ptrdiff_t best_count = 0;
  std::set<NodeId> seen;
  for (const NodeId start : never_out_) {
    if (away_.contains(start) || seen.contains(start)) continue;
    std::set<NodeId> part = part_around(start);
    seen.insert(part.begin(), part.end());
    const auto count = std::ranges::count_if(part, [&](NodeId node) { return never_out(node); });
    if (count <= best_count) continue;
    best = std::move(part);
    best_count = count;
  }
  std::vector<NodeId> dropped;
  std::ranges::set_difference(main_part_, best, std::back_inserter(dropped));
  for (const NodeId node : dropped) never_out_.erase(node);
  main_part_ = std::move(best);
  return dropped;
}

}  // namespace gridcast::faults
