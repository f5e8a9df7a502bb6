#pragma once

#include <string>
#include <vector>

namespace gridcast::os {

// A process's program and arguments. `process` is its id, or "self". Empty if /proc does not say.
std::vector<std::string> command_line(const std::string& process = "self");

}  // namespace gridcast::os
