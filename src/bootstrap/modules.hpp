// The code that a process has loaded by itself: libraries that it has opened, and Python's modules.
// Ranks of one program may load different ones, so only a file that two both have must be the same.
#pragma once

#include <string>
#include <string_view>

namespace gridcast::bootstrap {

// Of those libraries, and of these files, each a line NAME=PATH. It fits in a greeting.
std::string own_modules_digest(std::string_view files);
bool modules_differ(std::string_view digest, std::string_view other);

}  // namespace gridcast::bootstrap
