#include "bootstrap/modules.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.hpp"
#include "bootstrap/scripts.hpp"
#include "config/quantities.hpp"
#include "os/program_digest.hpp"

namespace gridcast::bootstrap {

// A word PATHS=CONTENTS, of two checksums, for each file. If they are too many, files share words
// by their paths, and a word is compared only if both processes have the same files in it.
std::string own_modules_digest(std::string_view files) {
  constexpr std::size_t kMostWords = 200;
  std::map<std::string, std::uint64_t> digests = os::opened_library_digests();
  const char* scripts = std::getenv(kScriptsVariable);
  for (const std::string_view word : config::words(scripts == nullptr ? "" : scripts, " "))
    digests[fmt::format("script {}", word.substr(0, word.find('=')))] = base::checksum(word);
  for (const std::string_view line : config::words(files, "\n")) {
    const std::size_t equals = line.find('=');
    digests.emplace(line.substr(0, equals), os::file_digest(std::string(line.substr(equals + 1))));
  }
  std::map<std::uint64_t, std::pair<std::string, std::string>> groups;
  for (const auto& [path, digest] : digests) {
    auto& [paths, contents] =
        groups[digests.size() > kMostWords ? base::checksum(path) % kMostWords : groups.size()];
    paths += path + '\0';
    contents += fmt::format("{:x} ", digest);
  }
  std::string text;
  for (const auto& [number, group] : groups)
    text += fmt::format("{:010x}={:08x} ", base::checksum(group.first) >> 24,
                        base::checksum(group.second) >> 32);
  return text;
}

bool modules_differ(std::string_view digest, std::string_view other) {
  return std::ranges::any_of(config::words(digest, " "), [&](std::string_view word) {
    return other.find(word.substr(0, word.find('=') + 1)) != other.npos &&
           other.find(word) == other.npos;
  });
}

}  // namespace gridcast::bootstrap
