// A map's cuts, slow links and slow ports, grouped by the one thing that a person would repair.
#pragma once

#include <functional>

#include "grid/map.hpp"
#include "grid/placement.hpp"

namespace gridcast {

struct WeakSpot {
  enum class Kind : std::uint8_t {
    link,
    node,              // Several of its links.
    port,              // The node's own.
    between_machines,  // Several links that join the same two.
    machine,           // Its network, most of the links that leave it, or most of its ports.
  };

  Kind kind{};
  NodeId node{};           // At the spot, and on the machine that is meant. It speaks for the spot.
  std::vector<Link> cuts;  // The lower node is first.
  Rates rates;
  double network_rate = 0;  // In bytes a second, if a machine's network is slow. No map holds that.

  // `sound`, with this spot as its only weakness.
  Map inflicted_on(Map sound) const;
  // "the link from node 5 at (1,1) to node 6 at (1,2) carries 60% of its rate (75 MB/s)"
  std::string describe(const LinkSpeed& speed,
                       const std::function<std::string(NodeId)>& name) const;

  bool operator==(const WeakSpot&) const = default;
};

std::string_view name(WeakSpot::Kind kind);

// Among live nodes, and without the cuts that `declared` has too.
std::vector<WeakSpot> weak_spots(const Map& map, const Map& declared, const Placement& placement);

}  // namespace gridcast
