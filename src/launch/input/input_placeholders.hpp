// What spares have as standard input until they have a rank. Each is a file of the input's size,
// since a program or its language may ask for that at the start. It holds no data and is open at
// its end, so a read finds nothing. Only a program that seeks in it, or opens it anew, finds zeros.
#pragma once

#include <set>

#include "os/descriptor.hpp"

namespace gridcast::launch {

class InputPlaceholders {
 public:
  struct Placeholder {
    os::Descriptor file;
    int watch = -1;
    off_t size = 0;
    bool lacks_its_size = false;  // The input's is over the limit on written files.

    bool was_read() const;
  };

  Placeholder make(off_t size);  // Throws std::system_error.
  bool may_have_given_zeros(const Placeholder& placeholder);

 private:
  os::Descriptor reads_;   // It tells only of those that gave bytes,
  std::set<int> watches_;  // and has done so for these.
};

}  // namespace gridcast::launch
