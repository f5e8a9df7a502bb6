// The local node's flows on one trip of a layout. Share s takes subflow s of each.
#pragma once

#include "plan/patterns/snake/snake_layout.hpp"
#include "plan/patterns/tree.hpp"

namespace gridcast::plan {

// The bytes that one trip moves between each node and its parents.
class TripBytes {
 public:
  TripBytes(const Plan& plan, const SnakeLayout& snake_layout, Trip trip);

  // Of these shares together.
  std::size_t bytes(NodeId child, ChunkSet shares) const;
  // The same for those of them that reach `child` along its ring. 0 if there is no such trip.
  std::size_t bytes_along_ring(NodeId child, ChunkSet shares) const;

 private:
  const std::optional<TripLayout>& journey_;
  std::size_t shares_;
  std::size_t vector_bytes_;
  std::vector<std::size_t> below_;  // By node and share, where only the blocks below it pass.
};

// Whether the trip takes each block between its owner and its origin, and nowhere else.
constexpr bool carries_blocks(Collective collective, Trip trip) {
  return collective == (trip == Trip::inward ? Collective::allgather : Collective::reduce_scatter);
}

// Both trips go the same way round the rings, so they share the legs.
// Where a leg may have to be relayed it is several flows, which routing spreads over several ways.
struct Legs {
  Legs(Plan& plan, const SnakeLayout& snake_layout, std::size_t window);

  TripBytes inward;
  TripBytes outward;
  Flows in;
  Flows out;
};

class SnakeFlows {
 public:
  // A jump that the local node is the forwarder of.
  struct Errand {
    Flow flow{};
    NodeId target{};
    ChunkSet shares;
  };

  SnakeFlows(Plan& plan, const SnakeLayout& snake_layout, const TripLayout& journey, Trip trip,
             const Legs& legs, std::size_t window);

  const std::vector<Errand>& errands() const { return errands_; }
  // The local node's place in the tree of one share.
  TreeFlows fork(std::size_t share) const;
  // The first step from `node` down that tree to `member`: `node` itself if they are the same, and
  // nothing if `member` is not below it.
  std::optional<NodeId> toward(std::size_t share, NodeId node, NodeId member) const;
  Flow flow_to(std::size_t share, NodeId child) const;

 private:
  Flow along(const Flows& leg, std::size_t share) const;

  const std::vector<NodeId>& origins_;
  const TripLayout& journey_;
  NodeId self_;
  Trip trip_;
  const Flows& behind_;
  const Flows& ahead_;
  Flow landing_{};
  Flow leaving_{};
  std::vector<Errand> errands_;
};

}  // namespace gridcast::plan
