// Checksums that tell two builds of a program apart, wherever they lie.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>

#include "os/descriptor.hpp"

namespace gridcast::os {

struct ByteRange {
  std::uint64_t begin = 0;
  std::uint64_t end = INT64_MAX;
};

// A file that cannot be read counts as an empty one.
std::uint64_t file_digest(const Descriptor& file);
std::uint64_t file_digest(const Descriptor& file, std::span<const ByteRange> ranges);
std::uint64_t file_digest(const std::string& path);

// These go by code_digest().
//
// Of the executable that this process runs, even if its file has been replaced since, and of the
// shared libraries that it was linked with. The system's are left out, since machines take their
// updates one by one. So is Gridcast's, which is compared by its sources.
std::uint64_t own_build_digest();
// Likewise of each library that it has preloaded or opened by itself, by its path.
std::map<std::string, std::uint64_t> opened_library_digests();
// The same libraries, by what is in memory, so that no later change of a file counts: the build
// id, or else the segments that are read-only.
std::map<std::string, std::uint64_t> opened_library_builds();
// It grows whenever this process loads a library.
std::uint64_t count_library_loads();
// Of the loaded file with this build id. The executable's path is empty.
std::uint64_t loaded_digest(std::string_view path, std::string_view build_id);

}  // namespace gridcast::os
