#pragma once

#include <filesystem>
#include <string>

namespace gridcast::os {

// The whole file. Throws std::invalid_argument.
std::string read_text(const std::filesystem::path& file);

}  // namespace gridcast::os
