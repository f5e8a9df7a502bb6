#include "plan/cost.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "base/invariant.hpp"
#include "plan/adjacency_table.hpp"
#include "plan/algorithm.hpp"
#include "plan/program.hpp"

namespace gridcast::plan {
namespace {

constexpr double kHeaderBytes = 64;
constexpr double kRounding = 0.001;

// A machine's cores are taken to move bytes as fast as this many ports, since a job is scaled to
// suit its machines. Handling a packet costs them as much as moving so many bytes.
constexpr double kPortsOfCpu = 4096;
constexpr double kCpuBytesOfPacket = 10240;
// A node that falls behind handles several packets at each wake-up. So however small they are, they
// add no more than this share to the time of sending them.
constexpr double kMostShareForPackets = 0.5;
// So many of a machine's nodes have a core each, and need not wait for the others.
constexpr double kCores = 32;
constexpr double kMostNodesOfHost = 1024;
// One machine can run a whole grid of so many nodes in the packets that suit machines of their own.
constexpr std::size_t kMostNodesThatKeepUp = 256;
// A node handles one packet while its port sends another, so only this share of that adds to the
// time. What a router passes on is on its way meanwhile, and waits for all of the copying.
constexpr double kShareOfHandlingShown = 0.25;
// For this share of the time, a node is late by more than the packets in hand can cover. All that
// comes after it on the longest path then waits, and is never made up.
constexpr double kShareStalled = 2e-4;

// A sum's order must suit a job on one machine, a node on each, and a row on each. Only the last
// has networks that can hold it up.
constexpr double kChanceOfRows = 1.0 / 3;

constexpr double kLeastTollBytes = 192;
constexpr double kLeastSplitBytes = 256;  // No piece is cut into smaller packets than this.
// A system call to receive a packet and one to send it, on a core that the node has to itself.
constexpr double kSecondsToHandlePacket = 5e-6;
constexpr double kMostMachinesMeasured = 256;  // With a node on each.
// Two such packets outlast most late wake-ups. They may cost this share of the time in depth.
constexpr double kSecondsOfSteadyPacket = 0.8e-3;
constexpr double kShareForSteadyPackets = 0.04;
// A large grid's pipelines are so deep that they grow only until all the filling takes this share.
constexpr std::size_t kLargeGrid = 2048;
constexpr double kMostShareForFilling = 0.05;
constexpr double kTollsOfSteadyPacket = 28;  // Where a node has a core to itself.

// On a fast link a packet costs about 12 us, in which the link could have carried so much.
constexpr double kTollOfFastLink = 64 << 10;

// Where nobody has said, as few as can hold the grid.
double machines_of(const CommTopology& topology) {
  const auto nodes = static_cast<double>(topology.map.shape().size());
  return topology.placement.is_known() ? static_cast<double>(topology.placement.machines())
                                       : std::max(nodes / kMostNodesOfHost, 1.0);
}

double whole_depth(const Cost& cost) {
  return std::max(cost.depth + cost.queued + cost.hidden_depth, 1.0);
}

// Where nodes share cores, a larger grid has more on each, as if on one host, until that is full
// and the grid takes more machines. Where they do not, the slowest of more machines is slower, and
// it sets the pace for all.
double toll_of_grid(const CommTopology& topology) {
  const auto nodes = static_cast<double>(topology.map.shape().size());
  const double most = nodes_share_cores(topology)
                          ? std::max(kMostNodesOfHost, nodes / machines_of(topology))
                          : kMostMachinesMeasured;
  return std::min(nodes, most) * kCpuBytesOfPacket / kPortsOfCpu;
}

// Small packets make pipelines quick, and use up CPU. So each pays a toll, in bytes that a port
// could have sent instead.
double toll_bytes(const CommTopology& topology) {
  const double on_own_core = kSecondsToHandlePacket * topology.speed.bytes_per_second;
  return std::max(
      {toll_of_grid(topology), nodes_share_cores(topology) ? 0 : on_own_core, kLeastTollBytes});
}

// An emulated port takes two packets in advance, and stands idle if its node wakes later than those
// last. A machine of its own is late when packets come faster than its core can handle them. Both
// call for larger packets, if a little more depth pays for them.
double packet_for_late_nodes(double packet, const Cost& cost, const CommTopology& topology) {
  const double wanted = nodes_share_cores(topology)
                            ? kSecondsOfSteadyPacket * topology.speed.bytes_per_second
                            : kTollsOfSteadyPacket * toll_of_grid(topology);
  const double filling_all = cost.port_bytes / whole_depth(cost);  // Would double the time.
  double affordable = packet + kShareForSteadyPackets * filling_all;
  if (topology.members.size() > kLargeGrid)
    affordable = std::min(affordable, kMostShareForFilling * filling_all);
  return affordable < wanted / 3 ? packet : std::max(packet, std::min(wanted, affordable));
}

// The toll stands for CPU that is short. But where a link is so slow that packets last this long,
// even a crowded core sleeps between them, so they pay as little as half of it. Only a broadcast
// has the depth to gain by that, and no sum's bits to keep.
double packet_for_slow_links(double packet, const CommTopology& topology, const Problem& problem) {
  constexpr double kSecondsOfSlowPacket = 4e-3;
  if (problem.collective != Collective::broadcast || !nodes_share_cores(topology) ||
      toll_of_grid(topology) < 2 * kLeastTollBytes)
    return packet;
  return std::clamp(kSecondsOfSlowPacket * topology.speed.bytes_per_second,
                    packet / std::numbers::sqrt2, packet);
}

// Every node is taken to send as much as the busiest.
double crowding(const CommTopology& topology, double port_bytes, double packet,
                double router_bytes) {
  const double nodes = static_cast<double>(topology.map.shape().size()) / machines_of(topology);
  const double toll =
      std::min(nodes * kCpuBytesOfPacket / kPortsOfCpu / packet, kMostShareForPackets);
  const double bytes = kShareOfHandlingShown * toll * (port_bytes + router_bytes / nodes) +
                       router_bytes / kPortsOfCpu;
  return std::max(1 - kCores / nodes, 0.0) * bytes / topology.speed.bytes_per_second;
}

// A link at a fifth of its rate holds a packet for as long as four relays would.
double longest_hold(const CommTopology& topology, const Load& load) {
  double longest = 0;
  for (const auto& [link, share] : topology.map.rates().slow_links()) {
    if (load.fullest(link).bytes >= 1) longest = std::max(longest, 1 / fraction(share) - 1);
  }
  return longest;
}

// With four ports. The links between the nodes of other rows are taken to be as full as its own.
// Not on a torus, where a row with a hole loads its links twice as much as the whole ones do.
void add_links_of_others(const Map& map, const Demand& demand, Load& load) {
  if (demand.others.empty() || map.shape().wrap) return;
  const double bytes = load.fullest(Resource::Kind::link).bytes;
  for (std::size_t number = 0; number < load.count(Resource::Kind::link); ++number) {
    const Resource link{Resource::Kind::link, number};
    if (load.bytes(link) <= 0 || demand.others[index(tail_of(number))] == 0) continue;
    const NodeId head = map.shape().neighbour(tail_of(number), direction_of(number)).value();
    if (demand.others[index(head)] > 0) load.add(link, bytes);
  }
}

// The commit is a wave in and a wave out, each about as long as the way from the middle member to
// the farthest.
double hops_of_commit(const CommTopology& topology) {
  const Shape& shape = topology.map.shape();
  const std::size_t radius =
      std::min<std::size_t>(shape.rows / 2 + shape.columns / 2, topology.members.size() / 2);
  return 2 * static_cast<double>(radius);
}

// Where the rate is only a guess, the plan is written in packets that suit a fast link, and each
// node halves them to suit the rate that it measures. See
// journal/decisions/packets-for-any-rate.md.
void enlarge_packets(Prediction& time, const Cost& cost, const Problem& problem) {
  const auto in_elements = [&](double bytes) {
    return static_cast<std::size_t>(std::ceil(bytes / static_cast<double>(problem.element)));
  };
  const auto whole = static_cast<double>(problem.bytes);
  const bool is_limited = cost.whole_piece == 0 && !cost.fits_any_packet &&
                          cost.largest_packet > 0 && cost.largest_packet < whole;
  // With its header, this fills four of TCP's largest segments, and a half fills two. A few bytes
  // more would cost another. But the size may decide a sum's order, and then it must stay.
  constexpr std::size_t kWholeSegments = 260'000;
  const bool may_shrink = cost.fits_any_packet || !combines(problem.collective);
  const std::size_t most =
      std::min((may_shrink ? kWholeSegments : kMaxPacketBytes) / problem.element,
               is_limited ? in_elements(cost.largest_packet) : SIZE_MAX);
  const double best = std::sqrt(cost.port_bytes * kTollOfFastLink / whole_depth(cost));
  const std::size_t wanted =
      std::min(in_elements(std::min(best, cost.whole_piece > 0 ? cost.whole_piece : whole)), most);
  const std::size_t least = time.packet_bytes / problem.element;
  if (wanted < 2 * least) {
    // Nodes with link threads halve even the packets that the planner meant.
    if (time.packet_bytes > kTollOfFastLink && least >= 1024)
      time.packet_bytes = least / 4 * 4 * problem.element;
    return;
  }
  time.halvings = std::lround(std::log2(static_cast<double>(wanted) / static_cast<double>(least)));
  if (std::size_t{1} << time.halvings > most) --time.halvings;  // Only a few elements fit.
  const std::size_t unit = std::size_t{1} << time.halvings;
  const std::size_t units = std::min((wanted + unit - 1) / unit, most / unit);
  GRIDCAST_ASSERT(units > 0);
  time.packet_bytes = units * unit * problem.element;
}

}  // namespace

double packet_within(std::size_t bytes, const Problem& problem) {
  return static_cast<double>(bytes > problem.element ? bytes - problem.element : 1);
}

RoutingCost take_stock(const CommTopology& topology, const Demand& demand, const Routing& routing) {
  using Kind = Resource::Kind;
  Load load(topology, demand, routing);
  const double passed = load.total(Kind::link) - load.total(Kind::port_out);
  // A relay shares its port with its own communicator.
  for (std::size_t node = 0; node < demand.others.size(); ++node) {
    const Resource port{Kind::port_out, node};
    if (load.bytes(port) > 0) load.add(port, static_cast<double>(demand.others[node]));
  }
  if (topology.has_four_ports()) add_links_of_others(topology.map, demand, load);
  const ResourceLoad port = load.fullest({Kind::port_out, Kind::port_in, Kind::link});
  const ResourceLoad network = load.fullest({Kind::machine_out, Kind::machine_in});
  RoutingCost routed{.fullest = network.seconds() > port.seconds() ? network : port,
                     .port_seconds = port.seconds(),
                     .router_bytes = passed / machines_of(topology)};
  for (std::size_t flow = 0; flow < demand.flows.size(); ++flow) {
    const Demand::Ends& ends = demand.flows[flow];
    const double windows = static_cast<double>(ends.bytes) / static_cast<double>(ends.window);
    if (routing.ways().hop(flow)) {
      routed.credit_hops = std::max(routed.credit_hops, 2 * (windows - 1));
      continue;
    }
    const FlowRoute& way = routing.way(flow);
    const auto hops = static_cast<double>(way.route.hops());
    routed.credit_hops = std::max(routed.credit_hops, 2 * hops * (windows - 1));
    const auto note = [&](const Route& route, bool relayed) {
      const auto length = static_cast<double>(route.hops());
      if (length < 2) return;
      routed.detour =
          std::max(routed.detour, length - fewest_hops(topology.map.shape(), ends.from, ends.to));
      if (relayed) routed.relays = std::max(routed.relays, length - 1);
    };
    note(way.route, way.relayed);
    for (const SplitPath& path : way.split) note(path.route, path.relayed);
  }
  routed.relays = std::max(routed.relays, longest_hold(topology, load));
  return routed;
}

RoutingCost least_stock(const CommTopology& topology, const Demand& demand, bool borrow) {
  const Shape& shape = topology.map.shape();
  const Placement& placement = topology.placement;
  std::size_t passed = 0;
  std::vector<std::size_t> leaving(placement.machines());
  std::vector<std::size_t> entering(placement.machines());
  const auto cross = [&](NodeId from, NodeId to, std::size_t bytes) {
    if (!placement.separates(from, to)) return;
    leaving[placement.machine(from)] += bytes;
    entering[placement.machine(to)] += bytes;
  };
  auto chosen = demand.chosen.begin();
  for (std::size_t flow = 0; flow < demand.flows.size(); ++flow) {
    const Demand::Ends& ends = demand.flows[flow];
    const bool has_route = chosen != demand.chosen.end() && chosen->first == flow;
    const Route* route = has_route ? &chosen++->second : nullptr;
    if (!borrow || ends.from == ends.to || shape.direction(ends.from, ends.to)) {
      cross(ends.from, ends.to, ends.bytes);
    } else if (route == nullptr) {
      cross(ends.from, ends.to, ends.bytes);
      passed += ends.bytes * (fewest_hops(shape, ends.from, ends.to) - 1);
    } else {
      NodeId tail = ends.from;
      for (const Direction hop : route->directions()) {
        const NodeId head = shape.neighbour(tail, hop).value();
        cross(std::exchange(tail, head), head, ends.bytes);
      }
      passed += ends.bytes * (route->hops() - 1);
    }
  }
  const Resource network{Resource::Kind::machine_in};
  const std::size_t most = std::max(std::ranges::max(leaving), std::ranges::max(entering));
  return {.fullest = {network, static_cast<double>(most), capacity(topology, network)},
          .router_bytes = static_cast<double>(passed) / machines_of(topology)};
}

double weight_of_networks(const CommTopology& topology) {
  return topology.assumes_placement ? kChanceOfRows : 1;
}

bool nodes_share_cores(const CommTopology& topology) {
  const std::size_t machines = topology.placement.machines();
  const std::size_t nodes = topology.map.shape().size();
  if (topology.forwarding == Forwarding::router) return true;
  if (machines > 1) return machines < nodes;
  return topology.placement.is_known() && nodes > kMostNodesThatKeepUp;
}

// Minimizes port_bytes * toll / packet + depth * packet.
std::size_t best_packet_bytes(const Cost& cost, const CommTopology& topology,
                              const Problem& problem) {
  const double toll = toll_bytes(topology);
  // On one node a packet is only the piece in which its ranks' bytes are copied and combined.
  const double best =
      topology.members.size() == 1
          ? double{kMaxPacketBytes}
          : packet_for_slow_links(std::sqrt(cost.port_bytes * toll / whole_depth(cost)), topology,
                                  problem);
  const double least =
      std::max(std::clamp(toll, kLeastSplitBytes, 2 * kLeastSplitBytes), cost.least_packet);
  const double largest =
      cost.largest_packet > 0 ? cost.largest_packet : static_cast<double>(problem.bytes);
  const double bytes =
      std::min(std::max(packet_for_late_nodes(best, cost, topology), least), std::ceil(largest));
  const auto elements = static_cast<std::size_t>(std::ceil(bytes / problem.element));
  return std::max<std::size_t>(std::min(elements, kMaxPacketBytes / problem.element), 1) *
         problem.element;
}

double mean_port_bytes(const CommTopology& topology, const Problem& problem) {
  const auto members = static_cast<double>(topology.members.size());
  const double trips = problem.collective == Collective::allreduce ? 2 : 1;
  return trips * static_cast<double>(problem.bytes) * (members - 1) / members;
}

Prediction predict(const Cost& cost, const CommTopology& topology, const Problem& problem,
                   const RoutingCost& routed) {
  const std::size_t packet_bytes = best_packet_bytes(cost, topology, problem);
  const auto packet = static_cast<double>(packet_bytes);
  const double rate = topology.speed.bytes_per_second;
  const double latency = std::chrono::duration<double>(topology.speed.latency).count();
  const double packet_time = (packet + kHeaderBytes) / rate;

  Prediction time{.packet_bytes = packet_bytes,
                  .fullest = routed.fullest,
                  .depth = std::max(cost.depth + routed.relays - 1, 0.0),
                  .hops = cost.hops + routed.detour + hops_of_commit(topology)};
  const double with_headers = (packet + kHeaderBytes) / packet;
  const auto [waiting, cause] = std::max<std::pair<double, std::string_view>>(
      {{cost.port_bytes / rate * with_headers, "the bytes that ports carry one after another"},
       {cost.hidden_hops * (packet_time + latency), "hops that outlast the sending"},
       {routed.credit_hops / cost.subflows * latency, "a far flow's wait for credit"}});
  time.sending = std::max(routed.fullest.seconds() * with_headers, waiting);
  if (waiting > routed.fullest.seconds() * with_headers * (1 + kRounding))
    time.held_back_by = cause;
  time.network_excess = time.sending - std::max(routed.port_seconds * with_headers, waiting);
  time.doubt = (1 - weight_of_networks(topology)) * time.network_excess;
  time.filling = time.depth * packet_time;
  time.travelling = time.hops * latency;
  const double busy = mean_port_bytes(topology, problem) /
                      static_cast<double>(ports_of(topology.forwarding)) / rate * with_headers;
  if (cost.queued > 0) time.queued = cost.queued * busy / time.seconds();
  time.queueing = time.queued * packet_time;
  time.crowding = crowding(topology, cost.port_bytes, packet, routed.router_bytes);
  time.stalling =
      kShareStalled * (time.depth + cost.hidden_depth + cost.hidden_hops) * time.seconds();
  if (topology.speed.is_guess) enlarge_packets(time, cost, problem);
  return time;
}

}  // namespace gridcast::plan
