// Checksums that tell two builds of a program apart, wherever they lie.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "os/descriptor.hpp"

namespace gridcast::os {

// A file that cannot be read counts as an empty one.
std::uint64_t file_digest(const Descriptor& file);
std::uint64_t file_digest(const std::string& path);

// Of the executable that this process runs, even if its file has been replaced since, and of the
// shared libraries that it was linked with. The system's are left out, since machines take their
// updates one by one. So is Gridcast's, which is compared by its sources.
std::uint64_t own_build_digest();
// Likewise of each library that it has preloaded or opened by itself, by its path.
std::map<std::string, std::uint64_t> opened_library_digests();

}  // namespace gridcast::os
