// Turns a snake and its tracks into flows and lanes.
#pragma once

#include "plan/plan.hpp"
#include "plan/snake/snake.hpp"

namespace gridcast::plan {

// A reduction goes inward, a broadcast outward, and an allreduce does both at once.
struct Trips {
  std::size_t shares = 1;
  std::optional<Tracks> inward;
  std::optional<Tracks> outward;

  Trips(const Snake& snake, Current current, std::size_t share_count);

  // That still leaves a node room for a window of two packets on every inlet.
  std::size_t largest_packet() const;
};

// Every share has lanes of its own, so that none waits for another.
void write_snake(Plan& plan, const Snake& snake, const Trips& trips);

}  // namespace gridcast::plan
