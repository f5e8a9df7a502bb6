#include "launch/named/founders.hpp"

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

}  // namespace gridcast::launch
