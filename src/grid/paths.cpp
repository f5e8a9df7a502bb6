#include "grid/paths.hpp"

#include "base/invariant.hpp"

namespace gridcast {

Paths::Paths(const Map& map, NodeId source) : entries_(map.shape().size()), order_{source} {
  order_.reserve(entries_.size());
  entries_[index(source)] = {0, source};
  for (std::size_t next = 0; next < order_.size(); ++next) {
    const NodeId node = order_[next];
    const std::array<NodeId, 4> around = map.around(node);
    for (const Direction hop :
         {Direction::south, Direction::north, Direction::east, Direction::west}) {
      const NodeId neighbour = around[index(hop)];
      if (reaches(neighbour)) continue;
      entries_[index(neighbour)] = {distance(node) + 1, node, hop};
      order_.push_back(neighbour);
    }
  }
}

Route Paths::route(NodeId from, NodeId to) const {
  GRIDCAST_ASSERT(reaches(to));
  Route back;
  for (NodeId node = to; node != from; node = parent(node)) {
    GRIDCAST_ASSERT(node != source());
    back.append(opposite(last_hop(node)));
  }
  return back.reversed();
}

}  // namespace gridcast
