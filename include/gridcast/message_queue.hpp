// For a binding that keeps any number of messages open, and must hear of whichever ends first. It
// is there for the libfabric provider alone, and is no part of the API.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast {

// A rank has one, which all its communicators share. Any thread may call it.
struct GRIDCAST_API MessageQueue {
  // `label` must not be null. Unlike other requests' buffers, these may overlap.
  static Request start(Communicator& communicator, const SendCall& call, void* label);
  static Request start(Communicator& communicator, const ReceiveCall& call, void* label);

  // Adds the label of each request that has ended since the last call, even by a cancel(). It waits
  // only while there is none, and none of the `watched` has a message that no receive has taken.
  // Returns whether one of them has.
  static bool take(const Communicator& world, std::vector<void*>& ended,
                   std::chrono::nanoseconds timeout, std::span<const Communicator* const> watched);
};

}  // namespace gridcast
