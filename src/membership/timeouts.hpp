#pragma once

#include <algorithm>

#include "grid/shape.hpp"

namespace gridcast::membership {

// All but `heartbeat` count only the time for which the observer was itself awake.
struct Timeouts {
  Duration heartbeat = std::chrono::milliseconds(100);
  // A link is dropped if it delivers nothing for this long while its neighbour answers by another
  // way.
  Duration link = std::chrono::milliseconds(250);
  // A link that is silent for this long is dropped, and a node that is out of reach is left out.
  Duration suspicion = std::chrono::seconds(3);
  // If not, a node that is out of reach is waited for, and only one that is known to be gone is
  // left out.
  bool evicts_silent_nodes = true;
  // Without a majority for this long, a node ends its incarnation, and its calls give `isolated`.
  Duration isolation = std::chrono::minutes(10);
  // For a map that admits the node.
  Duration start = std::chrono::seconds(120);

  // The longest that a healed link or a restarted node waits for an open collective to end.
  Duration return_wait() const { return std::min<Duration>(std::chrono::seconds(5), start / 4); }
  // The nodes of a machine that is coming back wait so long for each next one to start, and at most
  // so long for all of them.
  Duration wait_for_next_node() const { return 2 * return_wait(); }
  Duration wait_for_machine() const { return start / 4; }
  // How often links are looked at while any packet is unacknowledged.
  Duration tick() const { return link / 6; }
};

}  // namespace gridcast::membership
