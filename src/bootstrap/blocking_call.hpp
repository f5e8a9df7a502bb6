// Calls that are made before a node has its event loop, and so on one of the program's threads. A
// signal there, such as a profiler's timer, neither fails them nor makes them wait longer.
#pragma once

#include "config/addresses.hpp"
#include "os/descriptor.hpp"

namespace gridcast::bootstrap {

bool becomes_ready(const os::Descriptor& socket, short event, Time latest);

struct Dialled {
  os::Descriptor socket;  // It does not block. Empty after an error.
  int error = 0;
};
// `address` must be numeric.
Dialled dial(const config::HostPort& address, Duration patience);

}  // namespace gridcast::bootstrap
