// What a test does to a link, short of cutting it. Each end is told, and does its own half. None of
// this reaches the node's core, which must find out as it would about a real link.
#pragma once

#include <tuple>

#include "grid/map.hpp"

namespace gridcast::config {

struct Impairment {
  static constexpr std::uint32_t kWhole = 1'000'000;  // Shares are in parts per million.

  Link link;
  std::uint32_t damaged = 0;         // The share of packets in which a bit is flipped.
  std::uint32_t bandwidth = kWhole;  // The share that an emulated link keeps.
  Duration stall{};                  // From now, for this long, all that comes is held back.
  Duration flap{};                   // Unless zero, the connection is reset this often.

  // A node's port, of which only the bandwidth is impaired, stands as a link to itself.
  static Link port_of(NodeId node) { return {node, node}; }
  bool is_of_port() const { return link.first == link.second; }

  auto fields() { return std::tie(link, damaged, bandwidth, stall, flap); }
};

}  // namespace gridcast::config
