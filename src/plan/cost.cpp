#include "plan/cost.hpp"

#include <algorithm>
#include <cmath>

#include "plan/program.hpp"

namespace gridcast::plan {
namespace {

constexpr double kHeaderBytes = 64;
constexpr double kLeastTollBytes = 192;
// A system call to receive a packet and one to send it, on a core that the node has to itself.
constexpr double kSecondsToHandlePacket = 5e-6;
// On a busy host, a node wakes this late on average.
constexpr double kSecondsLate = 0.5e-3;
// The share of calls that are expected to meet a busy host.
constexpr double kChanceOfBusyHost = 0.25;
// The most that a plan may be slower on an idle host, for the sake of being faster on a busy one.
constexpr double kMostInsurance = 0.08;

// Small packets make pipelines quick, and use up CPU. So each pays a toll, in bytes that a port
// could have sent instead. A machine with routers is the emulator's: its nodes share the host's
// cores, so its toll grows with the grid. Without routers, each node is a computer of its own.
double toll_bytes(const Site& site) {
  const double toll = site.forwarding == Forwarding::router
                          ? 2.5 * static_cast<double>(site.map.shape().size())
                          : kSecondsToHandlePacket * site.speed.bytes_per_second;
  return std::max(toll, kLeastTollBytes);
}

// Minimizes port_bytes * toll / packet + depth * packet.
std::size_t packet_bytes(const Cost& cost, const Site& site, const Problem& problem) {
  const double best =
      std::sqrt(cost.bytes_with_relays() * toll_bytes(site) / std::max(cost.depth, 1.0));
  const double piece = cost.piece_bytes > 0 ? cost.piece_bytes : static_cast<double>(problem.bytes);
  const double least = std::clamp(toll_bytes(site), 256.0, 512.0);
  const double bytes = std::min(std::max(best, least), std::ceil(piece));
  const auto elements = static_cast<std::size_t>(std::ceil(bytes / problem.element));
  return std::max<std::size_t>(std::min(elements, kMaxPacketBytes / problem.element), 1) *
         problem.element;
}

// Clearing the grid is a wave out and a wave back.
double hops_to_borrow(const Shape& shape) { return shape.rows + shape.columns; }

}  // namespace

Tuning tune(const Cost& cost, const Site& site, const Problem& problem) {
  return predict(cost, site, packet_bytes(cost, site, problem));
}

Tuning predict(const Cost& cost, const Site& site, std::size_t packet) {
  const bool waits = cost.borrows && !cost.joins_neighbours && site.may_borrow();
  const double hops = cost.hops + (waits ? hops_to_borrow(site.map.shape()) : 0);
  const auto seconds = [&](double overhead_bytes, double hop_seconds) {
    const double transmission = (packet + overhead_bytes) / site.speed.bytes_per_second;
    return cost.bytes_with_relays() / packet *
               std::max(transmission, cost.hops_a_packet * hop_seconds) +
           cost.depth * transmission + hops * hop_seconds;
  };
  const double latency = std::chrono::duration<double>(site.speed.latency).count();
  const double idle = seconds(kHeaderBytes, latency);
  const double busy = seconds(toll_bytes(site), latency + kSecondsLate);
  return {packet, idle, idle + std::min(kChanceOfBusyHost * (busy - idle), kMostInsurance * idle)};
}

}  // namespace gridcast::plan
