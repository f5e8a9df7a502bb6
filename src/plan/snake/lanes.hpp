// Turns a snake and its tracks into flows and lanes.
#pragma once

#include <memory>

#include "plan/plan.hpp"
#include "plan/snake/tracks.hpp"

namespace gridcast::plan {

struct Journey {
  std::shared_ptr<const Course> course;
  Tracks tracks;
};

// A reduction goes inward, a broadcast outward, and an allreduce does both.
struct Itinerary {
  std::shared_ptr<const Snake> snake;
  std::vector<NodeId> origins;  // By share.
  std::optional<Journey> inward;
  std::optional<Journey> outward;

  std::size_t shares() const { return origins.size(); }
  // That still leaves a node room for a window of two packets on every inlet, even as a courier.
  std::size_t largest_packet() const;
};

// Every share has lanes of its own, so that none waits for another.
void write_lanes(Plan& plan, const Itinerary& itinerary);

}  // namespace gridcast::plan
