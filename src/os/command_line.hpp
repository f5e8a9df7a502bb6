#pragma once

#include <map>
#include <string>
#include <vector>

namespace gridcast::os {

// A process's program and arguments. `process` is its id, or "self". Empty if /proc does not say.
std::vector<std::string> command_line(const std::string& process = "self");

// Likewise the variables that it was started with. What it has set since does not show.
using Environment = std::map<std::string, std::string>;
Environment first_environment(const std::string& process = "self");
// From NAME=VALUE, each ended by a zero byte.
Environment read_environment(const std::string& file);

// PWD if that is true, which only a shell sees to.
std::string current_folder();
std::string parent_of(const std::string& process);  // Empty if /proc does not say.

}  // namespace gridcast::os
