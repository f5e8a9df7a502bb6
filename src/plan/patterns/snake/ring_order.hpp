// The order in which a share can spread from its origin over some rings, and the jumps on offer.
//
// A reduction is a broadcast run backwards. Its course is laid against the rings, and its bytes
// then flow against the course.
#pragma once

#include <optional>

#include "plan/patterns/snake/rings.hpp"

namespace gridcast::plan {

enum class Trip : std::uint8_t { inward, outward };

// Rings that follow one another, beginning with the origins' own.
struct Arm {
  std::vector<NodeId> places;
  std::vector<std::size_t> ring_ends;
  // For each place, a later one in the same ring or the next that is a neighbour, or 0.
  std::vector<std::uint32_t> jumps;
};

struct RingOrder {
  std::vector<Arm> arms;  // Two where the rings reach both north and south from the first.
  // By node, and the node itself where there is none. No two nodes jump to the same one.
  std::vector<NodeId> ahead;
  std::vector<NodeId> behind;
  std::vector<NodeId> jumps;
  std::vector<NodeId> jumpers;
};

class Snake {
 public:
  Snake(const AdjacencyTable& adjacency, const std::vector<NodeId>& members, Orientation lie,
        RowRings coil);

  const OrientedGrid& frame() const { return frame_; }
  const std::vector<Ring>& rings() const { return rings_; }
  double mean_leg() const { return mean_leg_; }  // In hops.

  RingOrder course(const AdjacencyTable& adjacency, NodeId start, Trip trip) const;

 private:
  Arm arm(NodeId start, Trip trip, Direction onward) const;
  void find_jumps(const AdjacencyTable& adjacency, Trip trip, Direction onward, Arm& arm,
                  RingOrder& course) const;

  OrientedGrid frame_;
  std::vector<Ring> rings_;
  std::vector<std::size_t> ring_of_;  // By node.
  std::vector<NodeId> senders_;       // By link: whose leg takes it, or else its tail.
  double mean_leg_ = 0;
};

}  // namespace gridcast::plan
