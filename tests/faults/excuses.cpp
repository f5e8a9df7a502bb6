#include "excuses.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace gridcast::faults {

void Excuses::set_in_reach(NodeId node, bool in_reach, Time now) {
  Time& lapses_at = lapses_at_[node];
  lapses_at = in_reach ? std::min(lapses_at, now + grace_) : kNever;
}

bool Excuses::is_excused(NodeId node, Time now) const {
  const auto lapses_at = lapses_at_.find(node);
  return !members_.contains(node) || (lapses_at != lapses_at_.end() && now <= lapses_at->second);
}

bool Excuses::majority_can_vote() const {
  const auto voters =
      std::ranges::count_if(members_, [&](NodeId node) { return !left_out_.contains(node); });
  return 2 * static_cast<std::size_t>(voters) > nodes_.size() - left_out_.size();
}

void Excuses::observe(NodeId node, const Event& event, const std::vector<NodeId>& dead, Time now) {
  const EventKind point = event.kind;
  if (point == EventKind::admitted) members_.insert(node);
  if (point == EventKind::isolated && !is_excused(node, now) && majority_can_vote()) {
    complaints_.push_back(fmt::format("node {} was isolated, though long in reach", index(node)));
  }
  if (point == EventKind::evicted || point == EventKind::isolated || point == EventKind::leaving) {
    members_.erase(node);
  }
  // Only a new job votes on a first map while no process is a member.
  if (point == EventKind::accepted && event.epoch == Epoch{} && members_.empty()) latest_ = {};
  if (point == EventKind::accepted && event.epoch == latest_) {
    for (const NodeId one : nodes_) {
      if (is_excused(one, now)) excused_at_a_vote_.insert(one);
    }
  }
  if (point == EventKind::installed && event.epoch > latest_) judge_map(event.epoch, dead);
}

void Excuses::judge_map(Epoch epoch, const std::vector<NodeId>& dead) {
  for (const NodeId node : nodes_) {
    if (std::ranges::count(dead, node) == 0) {
      left_out_.erase(node);
    } else if (left_out_.insert(node).second && !excused_at_a_vote_.contains(node)) {
      complaints_.push_back(fmt::format("map {} left out node {}, though it had long been in reach",
                                        static_cast<std::uint32_t>(epoch), index(node)));
    }
  }
  latest_ = epoch;
  excused_at_a_vote_.clear();
}

}  // namespace gridcast::faults
