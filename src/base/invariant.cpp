#include "base/invariant.hpp"

#include <cstdio>
#include <cstdlib>

namespace gridcast {

void invariant_broken(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "gridcast: bug at %s:%d: expected %s\n", file, line, condition);
  std::abort();
}

}  // namespace gridcast
