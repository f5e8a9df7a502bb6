#pragma once

#include <cstdint>
#include <string>
#include <tuple>

namespace gridcast {

// A library that a rank has opened, or one of its Python modules. See membership/module_ledger.hpp.
struct LoadedModule {
  std::string name;
  std::uint64_t digest = 0;
  std::int64_t time = 0;  // When it was first seen, in seconds of the wall clock.

  auto fields() { return std::tie(name, digest, time); }
};

}  // namespace gridcast
