#include "launch/directions.hpp"

#include <fmt/format.h>

#include <fstream>

#include "observe/own_files.hpp"

namespace gridcast::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kBeforeKeyFile = "# key-file: ";

}  // namespace

fs::path directions_in(const fs::path& folder) { return folder / "gridcast-job"; }

void leave_directions(const fs::path& folder, std::span<const runtime::NodeAddress> addresses,
                      const fs::path& key_file) {
  const std::string text = fmt::format("{}{}\n{}", kBeforeKeyFile, key_file.string(),
                                       runtime::addresses_text(addresses));
  try {
    observe::replace_file(directions_in(folder), directions_in(folder).concat(".draft"), text);
  } catch (const std::runtime_error&) {
    // The disk is full, or another machine's launcher is writing the same file.
  }
}

fs::path key_file_named_in(const fs::path& addresses) {
  std::string line;
  std::getline(std::ifstream(addresses), line);
  return line.starts_with(kBeforeKeyFile) ? line.substr(kBeforeKeyFile.size()) : "";
}

}  // namespace gridcast::launch
