#pragma once

#include "grid/shape.hpp"

namespace gridcast::membership {

// All but `heartbeat` count only the time for which the observer was itself awake.
struct Timeouts {
  Duration heartbeat = std::chrono::milliseconds(200);
  // A link that is silent for this long is dropped, and a node that is out of reach is left out.
  Duration suspicion = std::chrono::seconds(3);
  // Without a majority for this long, a node ends its incarnation, and its calls give `isolated`.
  Duration isolation = std::chrono::minutes(10);
  // For a map that admits the node.
  Duration start = std::chrono::seconds(120);
};

}  // namespace gridcast::membership
