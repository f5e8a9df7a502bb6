#include "plan/cost.hpp"

#include <algorithm>
#include <cmath>

#include "plan/program.hpp"

namespace gridcast::plan {
namespace {

constexpr double kHeaderBytes = 64;
constexpr double kLeastTollBytes = 192;
constexpr double kLeastSplitBytes = 256;  // No piece is cut into smaller packets than this.
// A system call to receive a packet and one to send it, on a core that the node has to itself.
constexpr double kSecondsToHandlePacket = 5e-6;
// On a busy host, a node wakes this late on average.
constexpr double kSecondsLate = 0.5e-3;
// The share of calls that are expected to meet a busy host.
constexpr double kChanceOfBusyHost = 0.15;
// The most that a plan may be slower on an idle host, for the sake of being faster on a busy one.
constexpr double kMostAllowance = 0.09;
// The same where a busy host would cost it whole seconds, as it does a ring of a thousand nodes.
constexpr double kMostAllowanceForCollapse = 0.15;
constexpr double kSecondsOfCollapse = 1;
// Two such packets outlast most late wake-ups. They may make an idle host this much slower.
constexpr double kSecondsOfSteadyPacket = 1.6 * kSecondsLate;
constexpr double kShareForSteadyPackets = 0.03;
// Credit comes back in batches, so the engine lets a writer run up to half a window further ahead.
constexpr double kUsableWindow = 1.15;

// Small packets make pipelines quick, and use up CPU. So each pays a toll, in bytes that a port
// could have sent instead. A machine with routers is the emulator's: its nodes share the host's
// cores, so its toll grows with the grid. Without routers, each node is a computer of its own.
double toll_bytes(const Site& site) {
  const double toll = site.forwarding == Forwarding::router
                          ? 2.5 * static_cast<double>(site.map.shape().size())
                          : kSecondsToHandlePacket * site.speed.bytes_per_second;
  return std::max(toll, kLeastTollBytes);
}

double loaded_bytes(const Cost& cost) {
  return cost.port_bytes + (cost.relays ? cost.relays->flows * cost.relays->flow_bytes : 0);
}

// An emulated port takes two packets in advance, and stands idle if its node wakes later than those
// last. On fast links that calls for larger packets, if a little more depth pays for them. A real
// port has a whole socket buffer in hand. Most allreduces measured no faster for them.
double packet_for_late_nodes(double packet, const Cost& cost, const Site& site,
                             const Problem& problem) {
  if (site.forwarding != Forwarding::router) return packet;
  if (problem.collective == Collective::allreduce || !cost.spares_time_for_late_nodes)
    return std::max(packet, cost.steady_packet_bytes);
  const double wanted = kSecondsOfSteadyPacket * site.speed.bytes_per_second;
  const double affordable = packet + kShareForSteadyPackets * cost.port_bytes /
                                         std::max(cost.idle_depth * cost.depth, 1.0);
  return affordable < wanted / 3 ? packet : std::max(packet, std::min(wanted, affordable));
}

// Minimizes port_bytes * toll / packet + depth * packet.
std::size_t best_packet_bytes(const Cost& cost, const Site& site, const Problem& problem) {
  const double best = std::sqrt(loaded_bytes(cost) * toll_bytes(site) / std::max(cost.depth, 1.0));
  const double piece = cost.piece_bytes > 0 ? cost.piece_bytes : static_cast<double>(problem.bytes);
  const double least = std::clamp(toll_bytes(site), kLeastSplitBytes, 2 * kLeastSplitBytes);
  const double bytes =
      std::min(std::max(packet_for_late_nodes(best, cost, site, problem), least), std::ceil(piece));
  const auto elements = static_cast<std::size_t>(std::ceil(bytes / problem.element));
  return std::max<std::size_t>(std::min(elements, kMaxPacketBytes / problem.element), 1) *
         problem.element;
}

// About how far the farthest member is from the middle one.
double radius(const Site& site) {
  const Shape& shape = site.map.shape();
  return std::min<std::size_t>(shape.rows / 2 + shape.columns / 2, site.members.size() / 2);
}

// What a packet and a hop cost on some host.
struct Host {
  double overhead_bytes = 0;
  double hop_seconds = 0;
  double depth_share = 1;
};

double seconds_on(const Host& host, const Cost& cost, const Site& site, const Problem& problem,
                  double packet_bytes) {
  const double transmission = (packet_bytes + host.overhead_bytes) / site.speed.bytes_per_second;
  // A relay stores each packet before it passes it on, where a router only adds its latency.
  const double way = cost.relays ? cost.relays->longest_way : 0;
  const double stores = std::max(way, 1.0);
  const double round_trip =
      cost.longest_flow * (2 * host.hop_seconds + (way > 0 ? transmission : 0));
  const double window = kUsableWindow * (cost.window_packets + cost.window_bytes / packet_bytes);
  const double packets = loaded_bytes(cost) / packet_bytes;
  // The last packets wait for no credit.
  const double sending = std::max(packets * transmission,
                                  (cost.port_bytes / packet_bytes / window - 0.5) * round_trip);
  const double filling = (host.depth_share * cost.depth + stores - 1) * transmission;
  const double travelling = std::max(cost.hops * host.hop_seconds - cost.overlap * sending, 0.0);

  // Clearing the grid is a wave in and a wave out. So is the word that a root has its result.
  const bool clears = cost.borrows && !cost.joins_neighbours && site.may_borrow();
  const bool ends_at_root =
      problem.collective == Collective::reduce || problem.collective == Collective::gather;
  const double waves = cost.commit_waves + (clears ? 2 : 0) + (ends_at_root ? 1 : 0);
  return sending + filling + travelling + waves * radius(site) * host.hop_seconds;
}

}  // namespace

Tuning tune(const Cost& cost, const Site& site, const Problem& problem) {
  return predict(cost, site, problem, best_packet_bytes(cost, site, problem));
}

Tuning predict(const Cost& cost, const Site& site, const Problem& problem,
               std::size_t packet_bytes) {
  const auto seconds = [&](const Host& host) {
    return seconds_on(host, cost, site, problem, static_cast<double>(packet_bytes));
  };
  const double latency = std::chrono::duration<double>(site.speed.latency).count();
  const double idle = seconds({kHeaderBytes, latency, cost.idle_depth});
  const double busy =
      seconds({toll_bytes(site), latency + kSecondsLate, std::max(cost.idle_depth, 1.0)});
  const double allowance = kChanceOfBusyHost * (busy - idle) + cost.risk * idle;
  const bool collapses = busy - idle > std::max(idle, kSecondsOfCollapse);
  const double most = collapses ? kMostAllowanceForCollapse : kMostAllowance;
  return {packet_bytes, idle, cost.handicap * (idle + std::min(allowance, most * idle))};
}

}  // namespace gridcast::plan
