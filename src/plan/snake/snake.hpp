// A tour opened into a chain, with one member left out to feed or drain it.
#pragma once

#include "plan/ground.hpp"
#include "plan/snake/tour.hpp"
#include "plan/snake/tracks.hpp"

namespace gridcast::plan {

// Which way bytes go between the chain and the member that is left out, the hub.
enum class Current : std::uint8_t { from_hub, to_hub, both };

struct Snake {
  Lie lie = Lie::rows;
  Stop hub;     // Its leg leads to the chain's first stop, and is empty if the current is to_hub.
  Tour chain;   // The last leg leads to the hub, and is empty if the current is from_hub.
  Jumps jumps;  // Over single links that no other port's leg takes.
  // The most legs that a member must relay, on a site where links may not be borrowed.
  std::size_t relays = 0;
};

// The ways to lay a snake with `root` as its hub, or with any hub if the current is both. None if
// there is only one member, or if the members are not connected by themselves.
std::vector<Snake> lay_snakes(const Ground& ground, Current current, NodeId root);

}  // namespace gridcast::plan
