#include "bench/rank/gauges.hpp"

namespace gridcast::bench {

void Gauges::pass_over_sent_bytes(const Statistics& now) {
  last_.plain_bytes = now.plain_bytes;
  last_.sent_bytes = now.sent_bytes;
}

Epoch Gauges::admitted(const Statistics& now) {
  pass_over_sent_bytes(now);
  return seen_ = now.maps.empty() ? Epoch{} : now.maps.back().epoch;
}

void Gauges::read(const Statistics& now, NodeId node, PartTotals& totals, Loads& loads) {
  if (now.maps.empty()) return;
  for (const Direction direction : kDirections) {
    const Statistics::Link& link = now.links.at(index(direction));
    const Statistics::Link& before = last_.links.at(index(direction));
    if (link.health != LinkHealth::good) totals.bad_links[{node, direction}] = link.health;
    if (link.data_bytes == before.data_bytes && link.conflicts == before.conflicts) continue;
    loads.links[{node, direction}] = {{link.data_bytes - before.data_bytes,
                                       link.conflicts - before.conflicts, link.max_flows,
                                       link.busy - before.busy}};
    totals.counters.link_conflicts += link.conflicts - before.conflicts;
  }
  totals.counters.relayed_bytes = now.relayed_bytes - last_.relayed_bytes;
  totals.counters.resent_bytes = now.resent_bytes - last_.resent_bytes;
  totals.counters.plain_bytes = now.plain_bytes - last_.plain_bytes;
  totals.most_sent_bytes = totals.counters.sent_bytes = now.sent_bytes - last_.sent_bytes;
  totals.reruns = now.reruns - last_.reruns;
  for (const auto& [epoch, installed] : now.maps) {
    if (epoch > seen_) totals.timings[0].installs[epoch] = {installed, installed};
  }
  totals.epoch = seen_ = now.maps.back().epoch;
  for (const auto& [from, to] : now.cut_links) totals.cuts.emplace_back(node_id(from), node_id(to));
  for (const int dead : now.dead_nodes) totals.dead.push_back(node_id(dead));
  for (const auto& [home, holder] : now.moves) totals.moves[node_id(home)] = node_id(holder);
  totals.why_not_replayed = now.why_not_replayed;
  last_ = now;
}

}  // namespace gridcast::bench
