// For a binding that keeps any number of messages open, and must hear of whichever ends first. It
// is there for the libfabric provider alone, and is no part of the API.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast {

// A rank has at most one. Any thread may call it.
class GRIDCAST_API MessageQueue {
 public:
  explicit MessageQueue(Communicator watched) : watched_(std::move(watched)) {}

  // `label` must not be null. Unlike other requests' buffers, these may overlap.
  static Request start(Communicator& communicator, const SendCall& call, void* label);
  static Request start(Communicator& communicator, const ReceiveCall& call, void* label);

  // Adds the label of each request that has ended since the last call, even by a cancel(). It waits
  // only while there is none. If it `watches`, a message on `watched` that no receive has taken
  // ends the wait too, and it returns whether there is one.
  bool take(std::vector<void*>& ended, std::chrono::nanoseconds timeout, bool watches);

 private:
  Communicator watched_;
};

}  // namespace gridcast
