// How `gridcast status` finds a running job. The launcher leaves a file in its temporary folder,
// and in the state folder. It is an address file whose first line, a comment, says where the key
// is. The key itself is never copied.
#pragma once

#include <filesystem>
#include <span>

#include "runtime/addresses.hpp"

namespace gridcast::launch {

std::filesystem::path directions_in(const std::filesystem::path& folder);

// Gives up quietly, since the job runs as well without them.
void leave_directions(const std::filesystem::path& folder,
                      std::span<const runtime::NodeAddress> addresses,
                      const std::filesystem::path& key_file);

// Empty if the file names none.
std::filesystem::path key_file_named_in(const std::filesystem::path& addresses);

}  // namespace gridcast::launch
