// A kill, a power cut or a full disk leaves either the old file or the whole new one.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

namespace ocean {

// Throws std::system_error. `last_look` runs just before the old file goes, and may throw too.
void write_whole_file(const std::filesystem::path& file, std::string_view contents,
                      const std::function<void()>& last_look = {});

}  // namespace ocean
