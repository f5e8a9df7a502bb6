// A kill, a power cut or a full disk leaves either the old file or the whole new one.
#pragma once

#include <filesystem>
#include <string_view>

namespace ocean {

// Throws std::system_error.
void write_whole_file(const std::filesystem::path& file, std::string_view contents);

}  // namespace ocean
