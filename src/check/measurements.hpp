// What `gridcast check` measures, before anything is judged.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "grid/map.hpp"

namespace gridcast::check {

// What carries a link, which decides when it is measured and what it is compared with.
enum class Carrier : std::uint8_t {
  inside,    // Both ends are on one machine, so only its CPU limits the link.
  network,   // It shares a network with the other links between the same two machines.
  own_wire,  // The wiring gives it addresses of its own.
};

// One end of a link.
struct End {
  NodeId node{};
  Direction side{};
  auto fields() { return std::tie(node, side); }
  auto operator<=>(const End&) const = default;
};

// What a node found on one of its sides.
struct SideMeasurement {
  std::string problem;            // Why its call to the neighbour failed. Empty if it did not.
  std::optional<NodeId> reached;  // Who answered that call, if it was not the neighbour.
  std::vector<End> heard;         // Whose beacons came in on this side's network interface.
  Carrier carrier = Carrier::network;
  Duration round_trip{};      // The median, with no load.
  std::uint64_t rate_in = 0;  // Bytes a second from the neighbour.
  auto fields() { return std::tie(problem, reached, heard, carrier, round_trip, rate_in); }
};

struct NodeMeasurement {
  // A wake-up is late once it would have used up most of the work that a ring holds in hand.
  static constexpr Duration kLate = std::chrono::milliseconds(2);

  NodeId node{};
  std::size_t machine = 0;
  std::map<Direction, SideMeasurement> sides;  // Those that have a link.
  std::uint32_t wake_ups = 0;
  std::uint32_t late_wake_ups = 0;
  Duration latest_wake_up{};
  std::uint32_t stolen_per_mille = 0;  // Of all the machine's cores, under load.
  auto fields() {
    return std::tie(node, machine, sides, wake_ups, late_wake_ups, latest_wake_up,
                    stolen_per_mille);
  }
};

struct Measurements {
  Map map;
  // By launcher. Where several launchers share a host, its nodes all count as the first one's.
  std::vector<std::string> machine_names;
  std::map<NodeId, NodeMeasurement> nodes;  // All live ones, unless there are troubles.
  std::vector<std::string> troubles;        // Whatever kept the measuring from its end.
  std::size_t ports = 1;                    // Of each node, by the settings.
};

}  // namespace gridcast::check
