// Runs a collective's plan where no node can start, over another library's messages. The same
// operands meet in the same order as on nodes, so a sum has the same bits. It makes none of the
// other promises: it survives no fault, and places no traffic.
//
//   1. All ranks plan, and compare their calls and their plans.
//   2. Each sends its input to its node's first member.
//   3. Those run their nodes' programs. Channels have no windows, which changes no byte.
//   4. They send the other members their outputs.
//
// It is there for the MPI drop-in alone, and is no part of the API.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast {

// The messages of one call, between the ranks of its communicator.
class Messenger {
 public:
  struct Message {
    Rank rank = 0;  // The other one.
    std::vector<std::byte> bytes;
  };

  virtual ~Messenger() = default;
  // Throws on all ranks unless all give the same. It comes before any message.
  virtual void compare(std::uint64_t digest) = 0;
  // It must not wait for the receiver, and must keep the order of those to one rank.
  virtual void send(Message message) = 0;
  // The next from any rank.
  virtual Message receive() = 0;
};

// A call that is wrong throws std::invalid_argument, before it is compared.
using RunWithoutNodes = std::function<void(const Call& call, const std::vector<Rank>& world_ranks,
                                           Rank rank, Messenger& messenger)>;

// Reads the settings as join() would.
GRIDCAST_API RunWithoutNodes without_nodes(const JoinOptions& options);

}  // namespace gridcast
