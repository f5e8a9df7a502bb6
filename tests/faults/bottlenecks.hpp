// The time that a program's calls need on a slow link with no way round, whatever the system does.
// A trial's limits must leave the system some time beyond this.
//
// It follows from the sizes of the ranks' buffers alone. What the ranks on one side must end with,
// and cannot make from their own inputs, has to cross the link. The one exception is a sum whose
// plan is a ring. A sum's order may not depend on measured rates, so the system must keep that
// plan, which on p nodes sends 2(p-1)/p of the vector over each of its links.
#pragma once

#include <map>

#include "client.hpp"
#include "damage.hpp"

namespace gridcast::faults {

class Bottlenecks {
 public:
  explicit Bottlenecks(LinkSpeed full) : full_(full) {}

  void slow(Link link, double share, Time now);
  void heal(Link link);
  bool has_slow_links() const { return !slow_links_.empty(); }
  // Until now, any link may have had a way round.
  void on_new_damage(Time now) { damaged_at_ = now; }

  void called(NodeId node, const TrafficDemand& demand, Time now);
  // The allreduce with this number that the node has open is planned as a ring.
  void goes_round_a_ring(NodeId node, Sequence sequence);
  // A call that fails need not have moved anything.
  void returned(const std::string& communicator, Sequence sequence, bool succeeded, Time now);

  // For how long after `since` such a link would have been at work in either direction, had it
  // wasted no moment on the calls as they were made.
  Duration least_time(const Damage& damage, Time since) const;

 private:
  struct Buffers {
    NodeId node{};
    std::size_t input = 0;
    std::size_t output = 0;
  };
  struct Call {
    Collective collective{};
    std::vector<Buffers> ranks;
    Time called_at;  // By the last rank. Until then only a fixed window of bytes may move.
    Time succeeded_at = kNever;
    bool is_ring_sum = false;
  };

  struct Slowness {
    LinkSpeed speed;
    Time from;
  };

  static std::size_t bytes_into(const std::set<NodeId>& side, const Call& call);
  // When the link would begin each call, and when it would be done.
  std::multimap<Time, Time> work_into(const std::set<NodeId>& side, const Slowness& link) const;

  LinkSpeed full_;
  Time damaged_at_;
  std::map<Link, Slowness> slow_links_;
  std::map<std::pair<std::string, Sequence>, Call> calls_;
};

}  // namespace gridcast::faults
