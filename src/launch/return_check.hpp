// Decides whether a launcher that has just started may join a run that is under way.
//
// It may be a lost machine that comes back. But it may also be the first of the user's next job,
// which has the same hosts and key and has found a leftover of the last one. It is let in only if:
//
// 1. It has the grid and the command that its machine had in this run.
// 2. The run has not been stopped.
// 3. The run can go on: asked now, enough nodes of its latest map still have their votes, and are
//    not leaving. Exactly half are enough only for the very machine that left, if its last launcher
//    was seen to go and it has not been rebooted.
//    Before the first map, no rank may have finished, and most of the machines must
//    have been heard from since the newcomer called. Half will do if its machine's last launcher
//    was seen to go.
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
  // Whether half of the nodes waited for a machine that then came, and could not be let in.
  bool has_refused_a_half() const { return has_refused_a_half_; }

 private:
  std::string objection(const Introduction& newcomer) const;
  void judge_by_machines(const Introduction& newcomer, std::size_t waited);
  bool has_come_back(const Introduction& newcomer) const;
  void ask_nodes(std::vector<Introduction> newcomers);

  std::vector<NodeId> nodes_;
  const JobLayout& layout_;
  GossipLog& gossip_log_;
  std::map<std::uint64_t, std::size_t> first_seen_;  // The tick, by life.
  std::size_t ticks_ = 0;
  std::size_t ask_at_ = 0;
  bool has_refused_a_half_ = false;
  AdminClient errands_;
};

}  // namespace gridcast::launch
