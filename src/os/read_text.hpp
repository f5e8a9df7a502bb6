#pragma once

#include <filesystem>
#include <string>

namespace gridcast::os {

// The whole file. Throws std::invalid_argument, which calls it `what`.
std::string read_text(const std::filesystem::path& file, std::string_view what = "file");

}  // namespace gridcast::os
