// Decides whether a launcher that has just started may join a run that is under way.
//
// It may be a lost machine that comes back. But it may also be the first of the user's next job,
// which has the same hosts and key and has found a leftover of the last one. It is let in only if:
//
// 1. It has the grid and the command that its machine had in this run.
// 2. The run has not been stopped.
// 3. The run can go on: asked now, enough nodes of its latest map still have their votes, and are
//    not leaving. Exactly half are enough only with the map's lowest node, and if the newcomer's
//    predecessor was seen to go. Else the run may have been stopped while they were out of touch.
//    Before the first map, no rank may have finished, at least half of the machines must have been
//    heard from since the newcomer called, and its predecessor must have been seen to go. That map
//    needs every node, so a run that was stopped on any machine then never has one.
//
// A launcher that was frozen or cut off may not know of 2, so 3 rests on nothing that it remembers.
#pragma once

#include "launch/gossip_log.hpp"

namespace gridcast::launch {

class ReturnCheck {
 public:
  ReturnCheck(asio::io_context& io, const Map& first_map, const JobLayout& layout,
              const config::Key& key, GossipLog& gossip_log);

  void name_job(std::string job_name) { errands_.name_job(std::move(job_name)); }
  // Lets newcomers in, or tells them why not.
  void tick();
  // Whether half of the nodes wait for a machine that is calling now, and cannot be let in.
  bool refuses_a_half() const { return refuses_a_half_; }

 private:
  std::string objection(const Introduction& newcomer) const;
  void judge_by_machines(const Introduction& newcomer, std::size_t waited);
  void ask_nodes(std::vector<Introduction> newcomers);

  std::vector<NodeId> nodes_;
  const JobLayout& layout_;
  GossipLog& gossip_log_;
  std::map<std::uint64_t, std::size_t> first_seen_;  // The tick, by life.
  std::size_t ticks_ = 0;
  std::size_t ask_at_ = 0;
  bool refuses_a_half_ = false;
  AdminClient errands_;
};

}  // namespace gridcast::launch
