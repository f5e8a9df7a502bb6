// Proves a plan right, or says exactly what is wrong with it. It knows only the meaning of Problem
// and Program, and shares no logic with the algorithms, the routing or the cost model.
#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "plan/program.hpp"

namespace gridcast::verifier {

// In the order in which they are looked for.
enum class Flaw : std::uint8_t {
  none,
  malformed,      // A size, an index or an alignment, or programs that disagree.
  unpaired,       // A channel lacks an end, or has other than one lane at an end.
  bad_route,      // It takes a dead link, or does not end at the peer.
  bad_window,     // Smaller than a packet, unequal at the two ends, or too much for one node.
  out_of_bounds,  // Bytes that the node does not hold, has no room for, or the lane has not kept.
  race,           // Two lanes write the same bytes of the output, or a listener writes any twice.
  deadlock,
  undrained,     // Bytes are written to a channel and never read.
  wrong_output,  // Missing, misplaced, or not each input once in the same order on all nodes.
  borrowing,     // It is not declared, or the site forbids it.
  link_conflict,
};

// Payload only.
struct Traffic {
  // A channel between two nodes that carries at least a byte, or one path of a split one. A route
  // with stops gives one for each of its stages.
  struct Flow {
    NodeId from{};
    NodeId to{};
    Route route;
    bool relayed = false;
    std::uint64_t bytes = 0;
    // From 1: one more than the longest chain of messages that its first byte has to wait for.
    std::uint32_t stage = 0;
  };
  struct Link {
    std::uint64_t bytes = 0;
    std::uint32_t flows = 0;  // Ports that send over it, whether at once or in turn.
  };
  struct Node {
    std::uint64_t sent = 0;  // Through its ports, so with all that it relays.
    std::uint64_t received = 0;
    std::array<Link, 4> links;  // Outgoing, by Direction.
  };

  std::vector<Flow> flows;
  std::vector<Node> nodes;          // By NodeId.
  std::uint64_t relayed_bytes = 0;  // Counted at each node that relays them.
  std::uint64_t fragments = 0;      // Given to a flow, so about the number of packets.

  // On nodes with so many ports each. With four, a port carries what its link does.
  std::uint64_t busiest_port(std::size_t ports = 1) const;
  Link busiest_link() const;  // The most bytes and the most flows, perhaps of different links.
};

struct Verification {
  Flaw flaw = Flaw::none;  // The first one found.
  std::string complaint;

  // These two are also known after Flaw::borrowing and Flaw::link_conflict, when all else holds.
  Traffic traffic;
  // Equal for two plans that combine the same inputs in the same order for every byte.
  std::uint64_t combining_order = 0;

  explicit operator bool() const { return flaw == Flaw::none; }
};

// `programs` holds one for each of CommTopology::members, in that order, and then one for each of
// Problem::listeners.
Verification verify(const plan::CommTopology& topology, const plan::Problem& problem,
                    std::span<const plan::Program> programs);

}  // namespace gridcast::verifier
