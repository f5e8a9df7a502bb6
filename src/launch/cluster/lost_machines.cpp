#include "launch/cluster/lost_machines.hpp"

#include <fmt/format.h>

namespace gridcast::launch {

void LostMachines::note_way_back(std::size_t machine, std::string_view command) {
  ways_back_[launcher_.layout.machines[machine].name] = command;
}

void LostMachines::tick() {
  if (std::exchange(ways_noted_, ways_back_.size()) != ways_back_.size()) {
    leave_ways_back(launcher_.mailbox, ways_back_);
  }
  if (launcher_.job.fail_fast) fail_fast();
  for (std::size_t machine = 0; machine < launcher_.layout.machines.size(); ++machine) {
    if (!launcher_.gossip.lost(machine)) {
      if (missed_.erase(machine) > 0)
        launcher_.tell(launcher_.layout.machines[machine].name + " is back");
    } else if (!launcher_.statuses()[machine].idle && missed_.insert(machine).second) {
      tell_of_loss(machine);
    }
  }
}

void LostMachines::tell_of_loss(std::size_t machine) const {
  const std::string& name = launcher_.layout.machines[machine].name;
  const std::vector<NodeId> nodes = nodes_on(machine);
  const bool left = launcher_.statuses()[machine].left;
  if (launcher_.statuses()[machine].life == 0) return;  // The attempt began without it.
  if (left && launcher_.job.named) return launcher_.tell(name + " has left this attempt");
  const RunId to_name = launcher_.job.named ? RunId::none : launcher_.gossip.run();
  const std::string loss =
      fmt::format("{} {}{}", name, left ? "was interrupted" : "has fallen silent",
                  nodes.empty() ? "" : ", with " + observe::listed_nodes(nodes));
  if (launcher_.layout.tasks) return launcher_.tell(loss);
  // This machine may be the one that is cut off, so silence does not show that the other is down.
  launcher_.tell(
      fmt::format("{}. {}, {}", loss,
                  left ? "To bring it back" : "If it is up, check the network. If it went down",
                  advice_on_return(ways_back_, name, to_name)));
}

std::vector<NodeId> LostMachines::nodes_on(std::size_t machine) const {
  std::vector<NodeId> nodes;
  for (std::size_t node = 0; node < launcher_.layout.machine_of_node.size(); ++node) {
    if (launcher_.layout.machine_of_node[node] == machine) nodes.push_back(node_id(node));
  }
  return nodes;
}

// No launcher is left to report the ranks that die with theirs. But silence alone is not enough,
// since a paused launcher's ranks run on.
void LostMachines::fail_fast() {
  const GossipLog& gossip = launcher_.gossip;
  bool any_silent = false;
  const auto gone = launcher_.machines_that([&](const LauncherStatus& it, std::size_t machine) {
    const auto former = lives_with_ranks_.extract(machine);
    if (former && former.mapped() != it.life) return true;
    if (it.idle || !it.began) return false;
    lives_with_ranks_[machine] = it.life;
    if (gossip.vacant(machine)) return true;
    if (!gossip.lost(machine)) return false;
    any_silent = true;
    return gossip.port_is_closed(machine) ||
           launcher_.processes.job_goes_on_without(nodes_on(machine));
  });
  launcher_.processes.follow_the_map(any_silent);
  if (gone.empty()) return;
  launcher_.mailbox.order_stop(
      {1, fmt::format("--fail-fast was given, and the ranks on {} were lost", first_few(gone))});
}

}  // namespace gridcast::launch
