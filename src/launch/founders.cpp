#include "launch/founders.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "observe/wording.hpp"

namespace gridcast::launch {

std::vector<NodeId> nodes_outside(const std::vector<bool>& machines, const JobSpec& job,
                                  const JobLayout& layout) {
  std::vector<NodeId> nodes = job.map.live_nodes();
  std::erase_if(nodes, [&](NodeId node) { return machines[layout.machine_of_node[index(node)]]; });
  return nodes;
}

std::string lack_of_nodes(const std::vector<bool>& machines, const JobSpec& job,
                          const JobLayout& layout) {
  if (std::ranges::count(machines, false) == 0) return "";
  if (machines.size() > job.map.shape().size()) return "with a task for each rank, all are needed";
  Map map = job.map;
  for (const NodeId node : nodes_outside(machines, job, layout)) map.set_live(node, false);
  const std::size_t spares = map.holders().spares().size();
  if (const std::size_t away = map.dead_nodes().size(); away > spares) {
    return fmt::format("the job lacks {} and has {}", observe::counted(away, "node"),
                       observe::counted(spares, "spare"));
  }
  return map.connected() ? "" : "the rest of the grid is in pieces";
}

std::size_t home_of_rank_0(const JobSpec& job, const JobLayout& layout) {
  for (const NodeId node : job.map.live_nodes()) {
    if (!job.map.holders().is_spare(node)) return layout.machine_of_node[index(node)];
  }
  return 0;
}

std::vector<bool> choose_founders(std::vector<bool> present, const std::vector<bool>& recorded,
                                  const JobSpec& job, const JobLayout& layout) {
  std::vector<bool> has_home(present.size());
  for (const NodeId node : job.map.live_nodes()) {
    if (!job.map.holders().is_spare(node)) has_home[layout.machine_of_node[index(node)]] = true;
  }
  bool has_unread_disk = false;
  for (std::size_t at = 0; at < present.size(); ++at)
    has_unread_disk = has_unread_disk || (present[at] && recorded[at] && !has_home[at]);
  if (!has_unread_disk) return present;
  // Other machines of spares go first, or they might get those ranks.
  for (const bool with_homes : {false, true}) {
    for (std::size_t at = 0; at < present.size(); ++at) {
      if (!present[at] || recorded[at] || has_home[at] != with_homes) continue;
      present[at] = false;
      present[at] = !lack_of_nodes(present, job, layout).empty();
    }
  }
  return present;
}

}  // namespace gridcast::launch
