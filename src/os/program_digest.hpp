// Checksums that tell two builds of a program apart, wherever they lie.
#pragma once

#include <cstdint>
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

}  // namespace gridcast::os
