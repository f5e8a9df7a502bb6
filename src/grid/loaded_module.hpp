#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

namespace gridcast {

// A library that a rank has opened, or one of its Python modules. See membership/module_ledger.hpp.
struct LoadedModule {
  std::string name;
  std::uint64_t digest = 0;
  std::int64_t time = 0;   // When it was loaded, in nanoseconds of the wall clock.
  bool is_reload = false;  // The rank had another version before.

  auto fields() { return std::tie(name, digest, time, is_reload); }
};

// What a rank had loaded when it made a call. It may load more before that call's turn.
struct LoadedCode {
  std::int64_t latest_load = 0;  // Its time, or 0. The node has been told of all loads up to it.
  std::vector<LoadedModule> reloads;  // Each name's latest.

  auto fields() { return std::tie(latest_load, reloads); }
};

}  // namespace gridcast
