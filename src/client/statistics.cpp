// What the node has counted, in the words of the public API.
#include <algorithm>

#include "client/session.hpp"

namespace gridcast {

Statistics Communicator::statistics() const {
  const engine::NodeCounters counted = handle_->session->counters();
  Statistics statistics{.emulated = counted.emulated,
                        .relayed_bytes = counted.relayed_bytes,
                        .resent_bytes = counted.resent_bytes,
                        .reruns = counted.reruns,
                        .late = counted.late,
                        .port_time_lost = counted.port_time_lost,
                        .pauses = {counted.pauses.begin(), counted.pauses.end()},
                        .plain_bytes = counted.plain_bytes,
                        .sent_bytes = counted.sent_bytes,
                        .why_not_replayed = counted.why_not_replayed};
  for (std::size_t side = 0; side < counted.stalls.size(); ++side) {
    statistics.stalls.at(side) = {counted.stalls[side].begin(), counted.stalls[side].end()};
  }
  std::ranges::copy(counted.links, statistics.links.begin());
  for (const auto& [epoch, installed] : counted.maps) statistics.maps.push_back({epoch, installed});
  for (const auto& [from, to] : counted.cuts) {
    statistics.cut_links.push_back({static_cast<int>(from), static_cast<int>(to)});
  }
  for (const NodeId node : counted.dead) statistics.dead_nodes.push_back(static_cast<int>(node));
  for (const auto& [home, holder] : counted.moves) {
    statistics.moves.push_back({static_cast<int>(home), static_cast<int>(holder)});
  }
  return statistics;
}

}  // namespace gridcast
