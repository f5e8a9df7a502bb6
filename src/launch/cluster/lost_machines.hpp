// Names the machines that are lost or back, and says how to bring one back. With --fail-fast, a
// loss ends the job.
#pragma once

#include "launch/cluster/way_back.hpp"
#include "launch/launcher_context.hpp"

namespace gridcast::launch {

class LostMachines {
 public:
  explicit LostMachines(const LauncherContext& launcher) : launcher_(launcher) {}

  // Each founder publishes its own, since flags such as --state may differ between machines.
  void note_way_back(std::size_t machine, std::string_view command);
  void tick();

 private:
  std::vector<NodeId> nodes_on(std::size_t machine) const;
  void fail_fast();
  void tell_of_loss(std::size_t machine) const;

  const LauncherContext& launcher_;
  WaysBack ways_back_;
  std::size_t ways_noted_ = 0;                             // In the mailbox, for `gridcast status`.
  std::set<std::size_t> missed_;                           // Machines whose loss has been told.
  std::map<std::size_t, std::uint64_t> lives_with_ranks_;  // By machine, when last looked at.
};

}  // namespace gridcast::launch
