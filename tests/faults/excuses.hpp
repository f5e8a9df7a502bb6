// When a node may be left out. An excuse lapses once the node has been in reach for a while.
//
// A later leader is bound to honour any vote that it finds, however old. So a map is judged by when
// its votes were accepted, and not by when it was installed.
#pragma once

#include <map>
#include <set>
#include <string>

#include "grid/event.hpp"
#include "grid/map.hpp"

namespace gridcast::faults {

class Excuses {
 public:
  // A node has `grace` to be heard from once it is in reach again.
  Excuses(const Map& first_map, Duration grace) : nodes_(first_map.live_nodes()), grace_(grace) {}

  void set_in_reach(NodeId node, bool in_reach, Time now);
  void note_death(NodeId node) { members_.erase(node); }
  // `dead` is needed only for EventKind::installed.
  void observe(NodeId node, const Event& event, const std::vector<NodeId>& dead, Time now);

  const std::vector<std::string>& complaints() const { return complaints_; }

 private:
  bool is_excused(NodeId node, Time now) const;
  bool majority_can_vote() const;
  void judge_map(Epoch epoch, const std::vector<NodeId>& dead);

  std::vector<NodeId> nodes_;
  Duration grace_;
  std::set<NodeId> members_;  // Whose incarnations have been admitted, and have not ended.
  std::map<NodeId, Time> lapses_at_;
  Epoch latest_{};
  std::set<NodeId> left_out_;           // By that map.
  std::set<NodeId> excused_at_a_vote_;  // On the next.
  std::vector<std::string> complaints_;
};

}  // namespace gridcast::faults
