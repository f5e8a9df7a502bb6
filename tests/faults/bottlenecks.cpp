#include "bottlenecks.hpp"

namespace gridcast::faults {

void Bottlenecks::slow(Link link, double share, Time now) {
  slow_links_[std::minmax(link.first, link.second)] = {{share * full_.bytes_per_second}, now};
}

void Bottlenecks::heal(Link link) { slow_links_.erase(std::minmax(link.first, link.second)); }

void Bottlenecks::called(NodeId node, const TrafficDemand& demand, Time now) {
  Call& call = calls_[{demand.communicator, demand.sequence}];
  call.collective = demand.collective;
  call.called_at = now;
  call.ranks.push_back({node, demand.input_bytes, demand.output_bytes});
}

void Bottlenecks::goes_round_a_ring(NodeId node, Sequence sequence) {
  for (auto& [name, call] : calls_) {
    call.is_ring_sum |= name.second == sequence && call.collective == Collective::allreduce &&
                        call.succeeded_at == kNever &&
                        std::ranges::count(call.ranks, node, &Buffers::node) > 0;
  }
}

void Bottlenecks::returned(const std::string& communicator, Sequence sequence, bool succeeded,
                           Time now) {
  const auto call = calls_.find({communicator, sequence});
  if (call == calls_.end()) return;
  if (succeeded) {
    call->second.succeeded_at = std::min(call->second.succeeded_at, now);
  } else {
    calls_.erase(call);
  }
}

std::size_t Bottlenecks::bytes_into(const std::set<NodeId>& side, const Call& call) {
  using enum Collective;
  const bool outputs_differ = call.collective == scatter || call.collective == reduce_scatter;
  std::size_t needed = 0;
  std::size_t held = 0;
  bool crosses = false;
  std::set<NodeId> nodes;
  for (const Buffers& rank : call.ranks) {
    nodes.insert(rank.node);
    if (side.contains(rank.node)) {
      needed = outputs_differ ? needed + rank.output : std::max(needed, rank.output);
      held += rank.input;
    } else {
      crosses = true;
    }
  }
  if (!crosses || call.collective == halo) return 0;
  if (call.is_ring_sum) return 2 * needed * (nodes.size() - 1) / nodes.size();
  return reduces(call.collective) ? needed : needed - std::min(needed, held);
}

// The link serves the calls as they come, at the full rate until it became a bottleneck.
std::multimap<Time, Time> Bottlenecks::work_into(const std::set<NodeId>& side,
                                                 const Slowness& link) const {
  const Time slow_from = std::max(link.from, damaged_at_);
  std::multimap<Time, std::size_t> calls;
  for (const auto& [name, call] : calls_) {
    if (call.succeeded_at > slow_from) calls.emplace(call.called_at, bytes_into(side, call));
  }
  const double slowdown = full_.bytes_per_second / link.speed.bytes_per_second;
  Time free_at;
  std::multimap<Time, Time> work;
  for (const auto& [called_at, bytes] : calls) {
    const Time start = std::max(free_at, called_at);
    free_at = start + full_.transmission(bytes);
    const Time slowed_at = std::clamp(slow_from, start, free_at);
    free_at = slowed_at + std::chrono::duration_cast<Duration>((free_at - slowed_at) * slowdown);
    work.emplace(start, free_at);
  }
  return work;
}

Duration Bottlenecks::least_time(const Damage& damage, Time since) const {
  std::multimap<Time, Time> work;
  for (const auto& [link, slowness] : slow_links_) {
    for (const Link& way : {link, Link(link.second, link.first)}) {
      work.merge(work_into(damage.only_reached_over(way), slowness));
    }
  }
  Duration busy{};
  Time counted_until = since;
  for (const auto& [start, end] : work) {
    if (end <= counted_until) continue;
    busy += end - std::max(start, counted_until);
    counted_until = end;
  }
  return busy;
}

}  // namespace gridcast::faults
