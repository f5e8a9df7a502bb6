#pragma once

#include <cstdint>
#include <string>
#include <tuple>

namespace gridcast {

// What a rank has loaded, such as a library. See membership/code_ledger.hpp.
struct LoadedFile {
  std::string path;
  std::uint64_t digest = 0;
  std::int64_t lateness = 0;  // It only decides which of two ranks ends.
  bool is_reload = false;     // The rank had loaded another version before.
  std::string complaint;      // Why its node ends, if the job has another version.

  auto fields() { return std::tie(path, digest, lateness, is_reload, complaint); }
};

}  // namespace gridcast
