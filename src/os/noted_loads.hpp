// What this process has loaded that the loader knows nothing of, and that must be the same on all
// ranks (runtime/code_watch.hpp). The list only grows, and so needs no lock that a fork could
// inherit.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>

namespace gridcast::os {

struct NotedLoad {
  enum class Kind : std::uint8_t { code, newest_checkpoint };

  Kind kind;
  std::string source;  // A file's absolute path, or what tells a checkpoint's source from others.
  std::string name;    // For a message.
  std::uint64_t digest;
  std::string folder = {};  // Of a checkpoint, as spelling_of() gives it.
  std::chrono::system_clock::time_point time = std::chrono::system_clock::now();
  const NotedLoad* earlier = nullptr;

  static std::string spelling_of(const std::filesystem::path& folder) {
    return (std::filesystem::absolute(folder) / "").lexically_normal();
  }
};

void note_load(NotedLoad load);
const NotedLoad* latest_load();  // Null if there is none.

}  // namespace gridcast::os
