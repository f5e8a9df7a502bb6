// What the library offers to the drop-in alone.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast::client {

struct DropInAccess {
  // For a thread of the library's. It borrows nothing of the program's, so exit() lets it go on.
  static Split duplicate_aside(Communicator& parent, std::string_view name) {
    return parent.duplicate_aside(name);
  }

  // A `zero_copy` request whose operation neither waits for the rank's others nor holds them up.
  static Request start_out_of_turn(Communicator& communicator, const Call& call) {
    return communicator.start_out_of_turn(call);
  }

  // For a thread that has other duties while it waits. `wait` gives the request's outcome.
  static Split subgroup(Communicator& parent, std::string_view name, std::span<const Rank> ranks,
                        Outcome (*wait)(Request&)) {
    return parent.subgroup(name, ranks, wait);
  }

  // A word of up to 128 bytes to all ranks of the job, which need make no call to get it. It can be
  // lost in a fault. Nodes keep it for a minute, and meanwhile drop any other with the same text.
  static void post_bulletin(Communicator& world, std::string_view text) {
    world.post_bulletin(text);
  }
  // In ascending order.
  static std::vector<std::string> bulletins(const Communicator& world) { return world.bulletins(); }
};

}  // namespace gridcast::client
