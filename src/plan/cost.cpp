#include "plan/cost.hpp"

#include <algorithm>
#include <cmath>

#include "plan/program.hpp"

namespace gridcast::plan {
namespace {

constexpr double kHeaderBytes = 64;
constexpr double kSecondsToHandlePacket = 10e-6;

// Small packets make pipelines quick, and use up the host's CPU, which all the nodes of an emulated
// grid share. So each pays a toll that grows with the grid.
double toll_bytes(const Shape& shape) {
  return std::max(2.5 * static_cast<double>(shape.size()), 192.0);
}

// Minimizes port_bytes * toll / packet + depth * packet.
std::size_t packet_bytes(const Cost& cost, const Site& site, const Problem& problem) {
  const double best =
      std::sqrt(cost.port_bytes * toll_bytes(site.map.shape()) / std::max(cost.depth, 1.0));
  const double piece = cost.piece_bytes > 0 ? cost.piece_bytes : static_cast<double>(problem.bytes);
  const double bytes = std::min(std::max(best, 512.0), std::ceil(piece));
  const auto elements = static_cast<std::size_t>(std::ceil(bytes / problem.element));
  return std::max<std::size_t>(std::min(elements, kMaxPacketBytes / problem.element), 1) *
         problem.element;
}

// Clearing the grid is a wave out and a wave back.
double hops_to_borrow(const Shape& shape) { return shape.rows + shape.columns; }

}  // namespace

Tuning tune(const Cost& cost, const Site& site, const Problem& problem) {
  const std::size_t packet = packet_bytes(cost, site, problem);
  const double transmission = (packet + kHeaderBytes) / site.speed.bytes_per_second;
  const double hops =
      cost.hops + (cost.borrows && site.may_borrow() ? hops_to_borrow(site.map.shape()) : 0);
  const double packets = cost.port_bytes / packet;
  const double seconds = packets * std::max(transmission, kSecondsToHandlePacket) +
                         cost.depth * (transmission + kSecondsToHandlePacket) +
                         hops * std::chrono::duration<double>(site.speed.latency).count();
  const double toll = toll_bytes(site.map.shape()) / site.speed.bytes_per_second;
  return {packet, seconds, seconds + packets * toll};
}

}  // namespace gridcast::plan
