// A snake with its tracks laid: all that is needed to write a plan.
#pragma once

#include <memory>

#include "plan/ground.hpp"
#include "plan/snake/tracks.hpp"

namespace gridcast::plan {

struct Journey {
  std::shared_ptr<const Course> course;
  Tracks tracks;

  // The next node on a share's way to its origin.
  NodeId parent(std::size_t share, NodeId node) const {
    return (tracks.landing[index(node)][share] ? course->jumpers : course->behind)[index(node)];
  }
};

// A reduce goes inward, a broadcast outward, and the collectives without a root do both.
struct Itinerary {
  std::shared_ptr<const Snake> snake;
  std::vector<NodeId> origins;  // By share.
  std::optional<Journey> inward;
  std::optional<Journey> outward;

  std::size_t shares() const { return origins.size(); }
  // That still leaves a node room for a window of two packets on every inlet, even as a courier.
  std::size_t largest_packet() const;
};

inline std::size_t depth_of(const std::optional<Journey>& journey) {
  return journey ? journey->tracks.depth : 0;
}

// Those worth choosing from, whatever the size. None unless the members are connected by
// themselves.
const std::vector<Itinerary>& itineraries(const Ground& ground, Collective collective, NodeId root);

}  // namespace gridcast::plan
