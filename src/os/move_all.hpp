// A loop for system calls that may move fewer bytes than they were asked to.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <cerrno>

namespace gridcast::os {

// Repeats `step(done)`, which moves some more bytes and says how many, until all have moved.
// Otherwise errno says why not, and is 0 at the end of a stream.
template <class Step>
bool move_all(std::size_t& done, std::size_t size, Step step) {
  while (done < size) {
    errno = 0;
    const ssize_t count = step(done);
    if (count == 0 || (count < 0 && errno != EINTR)) return false;
    done += std::max<ssize_t>(count, 0);
  }
  return true;
}

}  // namespace gridcast::os
