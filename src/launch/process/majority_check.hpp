// Finds out that a job can never go on, since too many of its last map's processes have ended.
//
// A node cannot tell a dead neighbour's neighbour from one that is cut off, so it waits for the
// isolation timeout. The launchers know which processes run. The job is stranded if:
//
// 1. Every running node answers. One that is paused may hold a later map than all the others, and
//    one that has left the job may be writing its results. One that can never start is not asked.
// 2. Each says that it needs a majority, so that none of its ranks can end by itself. No member
//    has an isolation timeout that is worth waiting for.
// 3. Those that may have a vote on the latest map that any holds are under half of that map. Nodes
//    that start later have none. Exactly half are too few as well, unless they can get the map's
//    casting vote, and the rest have been started again or may yet be. If none holds a map
//    any more, they are too few unless they are all of the job's nodes, which then begin afresh.
//    Or else no restart is expected or asked for, and no connected piece of the running nodes is
//    over half.
// 4. That stays so while every machine asks afresh, since their answers are of different moments.
#pragma once

#include "grid/map.hpp"
#include "launch/process/admin_client.hpp"
#include "launch/process/node_count.hpp"

namespace gridcast::launch {

// With an isolation timeout up to this, a stranded job is left to hear `isolated` and act on it,
// for as long as it has a member that could.
constexpr Duration kTolerableWait = std::chrono::minutes(1);

// Whether the node is the lowest of the map that lacks `dead`.
bool is_lowest(NodeId node, const std::vector<NodeId>& dead);

class MajorityCheck {
 public:
  MajorityCheck(asio::io_context& io, std::vector<config::NodeAddress> addresses,
                const config::Key& key, std::optional<Map> first_map = std::nullopt);

  void name_run(config::RunId run) { errands_.name_run(run); }
  // Asks this machine's running nodes, unless the last answers are still awaited.
  // A node whose ranks have several launchers is asked by all, but only one `counts` it.
  // `incomplete` is as in NodeCount.
  void take(const std::vector<NodeId>& running, std::size_t incomplete, bool counts);
  const MajorityReport& report() const { return report_; }

  // `reports` has one for each machine that may have a process left. Gives their total once the job
  // is known to be stranded. Nodes that hold no map are so if they are fewer than
  // `fewest_to_begin`, and than their own first map needs.
  std::optional<NodeCount> judge(const std::vector<MajorityReport>& reports,
                                 bool expects_restarts = false, std::size_t fewest_to_begin = 0);
  // Whether, by the reports that were last judged, half of the map waits for the rest to start.
  bool awaits_half() const { return awaits_half_; }
  // Ranks that only wait to leave can still end well, with all their output written.
  void release_those_leaving(const std::vector<NodeId>& running);

 private:
  bool is_split(const NodeCount& total) const;
  void ask(const std::vector<NodeId>& nodes, const bootstrap::AdminRequest& request,
           std::function<void(std::optional<NodeCount>)> done);

  std::size_t grid_size_;
  std::optional<Map> first_map_;
  AdminClient errands_;
  bool asking_ = false;
  bool awaits_half_ = false;
  bool expected_restarts_ = false;
  std::size_t turn_ = 0;
  MajorityReport report_;
  std::vector<MajorityReport> first_suspicious_;
};

}  // namespace gridcast::launch
