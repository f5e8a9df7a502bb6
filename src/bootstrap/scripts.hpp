// The scripts that count as part of a program's build.
#pragma once

#include <cstdint>
#include <span>
#include <string>

namespace gridcast::bootstrap {

bool is_executable_script(const std::string& path);

// Of the one that this process interprets, or 0.
std::uint64_t own_script_digest();

// A process cannot see a script that has only started it. So its launcher gives it this variable,
// with a word PLACE=DIGEST for each script that the command names, as that was when the process
// began.
inline constexpr const char* kScriptsVariable = "GRIDCAST_STARTING_SCRIPTS";
std::string digest_of_scripts(const std::string& program, std::span<const std::string> command);

}  // namespace gridcast::bootstrap
