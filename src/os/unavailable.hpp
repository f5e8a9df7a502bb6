#pragma once

#include <stdexcept>

namespace gridcast::os {

// This machine lacks something that may come by itself, such as room or a name server. To most
// commands that is bad input, but a named run waits for it.
struct Unavailable : std::invalid_argument {
  using std::invalid_argument::invalid_argument;
};

}  // namespace gridcast::os
