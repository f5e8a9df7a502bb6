#include "base/invariant.hpp"

#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace gridcast {

void invariant_broken(const char* condition, const char* file, int line) {
  // Not to `stderr`, which a launcher queues for a thread that would never get to it.
  ::dprintf(STDERR_FILENO, "gridcast: bug at %s:%d: expected %s\n", file, line, condition);
  std::abort();
}

}  // namespace gridcast
