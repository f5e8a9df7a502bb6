#pragma once

#include <cstdint>
#include <string>
#include <tuple>

namespace gridcast {

// A library that a rank has opened, or one of its Python modules. See membership/module_ledger.hpp.
struct LoadedModule {
  std::string name;
  std::uint64_t digest = 0;
  std::int64_t time = 0;   // When it was loaded, in nanoseconds of the wall clock.
  bool is_reload = false;  // The rank had another version before.

  auto fields() { return std::tie(name, digest, time, is_reload); }
};

}  // namespace gridcast
