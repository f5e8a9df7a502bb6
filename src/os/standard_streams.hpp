#pragma once

#include <filesystem>
#include <optional>

namespace gridcast::os {

// 1 or 2, if `file` is where standard output or error goes, as /dev/stdout is. To open it again
// would write over what has been printed.
std::optional<int> standard_stream_at(const std::filesystem::path& file);

// If descriptor 0, 1 or 2 is closed, the next file or socket would take its number, and get what is
// printed. This puts one there that refuses writes.
void plug_closed_standard_streams();

}  // namespace gridcast::os
