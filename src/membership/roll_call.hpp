// Lets a machine that comes back take one map, however far apart its nodes start.
//
// Each new map fails a collective, and one that admits only a few nodes of a row is far slower
// than one that lacks the whole row. So the nodes of a lost machine, which is one that the map has
// no node of, hold a roll call before they ask to be admitted:
//
//   1. Each answers the roll once its links are up. Every node floods the answers that are new to
//      it, because the nodes of one machine need not be neighbours.
//   2. The roll call is over when every lost machine that has answered at all is complete, or when
//      nobody has answered for a while.
//
// Other nodes that give each other a moment to start answer too, so that none waits once all are
// back. Until they are admitted, the job has fewer copies of its checkpoint, and fewer voters.
//
// Answers last until the next map. They decide only when a node asks, and never who is admitted.
#pragma once

#include <set>
#include <utility>
#include <vector>

#include "base/working_set.hpp"
#include "grid/map.hpp"
#include "grid/placement.hpp"
#include "membership/timers.hpp"

namespace gridcast::membership {

class RollCall {
 public:
  RollCall(const Map& first_map, Placement placement, NodeId self, const Timers& timeouts);

  void on_new_map(const Map& map);
  void hear(const std::vector<NodeId>& nodes, Time now);
  // The answers that have come since this was last asked.
  std::vector<NodeId> take_news() { return std::exchange(news_, {}); }
  const std::set<NodeId>& answered() const { return answered_; }

  // Whether this node's machine is lost, and has other nodes to wait for.
  bool concerns_self() const { return concerns_self_; }
  // When it ended, or when it will if nobody else answers.
  Time end() const;
  // Whether every node that the map lacks has answered.
  bool all_are_back() const { return awaited_.empty(); }
  void list_working_set(base::WorkingSet& set) const { set.add(news_); }

 private:
  const Map& first_map_;
  Placement placement_;
  NodeId self_;
  Duration patience_;

  // For each lost machine, how many of its nodes have not answered. 0 for the other machines.
  std::vector<std::size_t> absent_;
  std::set<std::size_t> incomplete_;  // The lost machines of which only some nodes have answered.
  std::set<NodeId> awaited_;
  std::set<NodeId> answered_;
  std::vector<NodeId> news_;
  Time last_answer_;
  bool concerns_self_ = false;
};

}  // namespace gridcast::membership
