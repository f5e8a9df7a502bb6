// A snake with its tracks laid: all that is needed to write a plan.
#pragma once

#include <memory>

#include "plan/context.hpp"
#include "plan/patterns/snake/trunks.hpp"

namespace gridcast::plan {

struct TripLayout {
  std::shared_ptr<const RingOrder> course;
  Trunks trunks;

  // The next node on a share's way to its origin.
  NodeId parent(std::size_t share, NodeId node) const {
    return (trunks.landing[index(node)][share] ? course->jumpers : course->behind)[index(node)];
  }
};

// A reduce goes inward, a broadcast outward, and the collectives without a root do both.
struct SnakeLayout {
  std::shared_ptr<const Snake> snake;
  std::vector<NodeId> origins;  // By share.
  std::optional<TripLayout> inward;
  std::optional<TripLayout> outward;

  std::size_t shares() const { return origins.size(); }
  // That still leaves a node room for a window of two packets on every inlet, even as a forwarder.
  std::size_t largest_packet() const;
};

inline std::size_t depth_of(const std::optional<TripLayout>& journey) {
  return journey ? journey->trunks.depth : 0;
}

// Those worth choosing from, whatever the size. None unless the members are connected by
// themselves.
const std::vector<SnakeLayout>& itineraries(const PlanContext& context, Collective collective,
                                            NodeId root);

}  // namespace gridcast::plan
