#include "verifier/verifier.hpp"

#include <algorithm>
#include <set>

#include "verifier/symbolic_run.hpp"

namespace gridcast::verifier {
namespace {

using namespace verifier;

using Senders =
    std::set<std::pair<std::size_t, NodeId>>;  // Each link, with each port that uses it.

void count_way(const ProcessNetwork::Way& way, Traffic::Flow flow, Senders& senders,
               Traffic& traffic) {
  flow.relayed = way.path.relayed && way.hops.size() > 1;
  for (const Hop& hop : way.hops) {
    Traffic::Node& tail = traffic.nodes[index(hop.tail)];
    Traffic::Link& link = tail.links[index(hop.direction)];
    link.bytes += flow.bytes;
    if (senders.emplace(hop.link(), hop.sender).second) ++link.flows;
    if (hop.sender == hop.tail && &hop != &way.hops.front()) {
      tail.sent += flow.bytes;
      tail.received += flow.bytes;
      traffic.relayed_bytes += flow.bytes;
    }
  }
  const NodeId last = flow.to;
  std::size_t hops = 0;
  for (const Route& stage : way.path.route.stages()) {
    hops += stage.hops();
    flow.to = hops < way.hops.size() ? way.hops[hops].tail : last;
    flow.route = stage;
    traffic.flows.push_back(flow);
    flow.from = flow.to;
    ++flow.stage;
  }
}

Traffic count_traffic(const ProcessNetwork& network, const SymbolicRun& run) {
  Traffic traffic;
  traffic.nodes.resize(network.shape().size());
  Senders senders;
  for (ChannelId id = 0; id < network.channels().size(); ++id) {
    const ProcessNetwork::Channel& channel = network.channels()[id];
    const auto [bytes, fragments, stage] = run.carried(id);
    if (bytes == 0 || channel.ways.front().hops.empty()) continue;
    traffic.fragments += fragments;
    traffic.nodes[index(channel.from)].sent += bytes;
    traffic.nodes[index(channel.to())].received += bytes;
    std::size_t parts = 0;
    for (const ProcessNetwork::Way& way : channel.ways) parts += way.path.parts;
    for (const ProcessNetwork::Way& way : channel.ways) {
      const Traffic::Flow flow{.from = channel.from,
                               .to = channel.to(),
                               .bytes = bytes * way.path.parts / parts,
                               .stage = stage};
      count_way(way, flow, senders, traffic);
    }
  }
  return traffic;
}

// A plan that borrows no link can meet no other plan, which is why plans are verified one by one.
// Declaring needlessly costs only a wait, and a node cannot see that every far flow is empty.
void check_borrowing(const plan::CommTopology& topology, const ProcessNetwork& network,
                     const SymbolicRun& run, bool declared) {
  for (ChannelId id = 0; id < network.channels().size(); ++id) {
    if (!declared && network.channels()[id].borrows() && run.carried(id).bytes > 0) {
      reject(Flaw::borrowing, "{} borrows links, but the programs say that none does",
             network.describe_channel(id));
    }
  }
  if (declared && topology.forwarding != Forwarding::router)
    reject(Flaw::borrowing, "the plan borrows links, which needs routers");
  for (ChannelId id = 0; id < network.channels().size(); ++id) {
    for (const ProcessNetwork::Way& way : network.channels()[id].ways) {
      for (const Hop& hop : way.hops) {
        if (!way.borrows() || std::ranges::binary_search(topology.members, hop.tail)) continue;
        if (!topology.map.holders().home_held_by(hop.tail)) continue;  // Idle spares lend theirs.
        reject(Flaw::borrowing, "{} borrows a link of {}, which is no member",
               network.describe_channel(id), topology.map.shape().describe(hop.tail));
      }
    }
  }
}

// A listener's memory may lend out what has been written. All of its output is known to be right.
void check_listeners_write_once(const plan::CommTopology& topology, const plan::Problem& problem,
                                std::span<const plan::Program> programs) {
  for (std::size_t i = 0; i < problem.listeners.size(); ++i) {
    std::size_t kept = 0;
    for (const plan::Lane& lane : programs[topology.members.size() + i].lanes) {
      for (const plan::Step& step : lane.steps)
        kept += step.keep ? step.bytes_over(lane.rounds) : 0;
    }
    if (kept == problem.bytes) continue;
    reject(Flaw::race, "{} listens, and writes some bytes twice",
           topology.map.shape().describe(problem.listeners[i]));
  }
}

}  // namespace

std::uint64_t Traffic::busiest_port(std::size_t ports) const {
  if (ports > 1) return busiest_link().bytes;
  std::uint64_t most = 0;
  for (const Node& node : nodes) most = std::max({most, node.sent, node.received});
  return most;
}

Traffic::Link Traffic::busiest_link() const {
  Link most;
  for (const Node& node : nodes) {
    for (const Link& link : node.links) {
      most = {std::max(most.bytes, link.bytes), std::max(most.flows, link.flows)};
    }
  }
  return most;
}

Verification verify(const plan::CommTopology& topology, const plan::Problem& problem,
                    std::span<const plan::Program> programs) {
  Verification verdict;
  try {
    const Specification specification(topology, problem);
    const ProcessNetwork network(topology, problem, programs);
    TermTable terms(specification.homes());
    LinkTurns turns(network);
    const SymbolicRun run(network, specification, terms, turns);
    verdict.combining_order = specification.check(run.outputs(), terms);
    check_listeners_write_once(topology, problem, programs);
    verdict.traffic = count_traffic(network, run);
    check_borrowing(topology, network, run, programs.front().borrows_links);
    turns.check();
  } catch (const Rejection& rejection) {
    verdict.flaw = rejection.flaw;
    verdict.complaint = rejection.what();
  }
  return verdict;
}

}  // namespace gridcast::verifier
