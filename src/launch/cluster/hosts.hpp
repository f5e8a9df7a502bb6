// Host lists.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace gridcast::launch {

// Reads "a,b", Slurm's "rack[1-2]-n[01-08,12]", or a file of such lines with # comments.
// The file may be one for mpirun. A process reads it once.
// Throws std::invalid_argument.
std::vector<std::string> expand_hosts(const std::string& list);

// The first address of `host`, in numeric form. Throws std::invalid_argument.
std::string numeric_address(const std::string& host);
// Likewise, or nothing. If `known` is still among its addresses, it gives that.
std::optional<std::string> look_up_address(const std::string& host, std::string_view known = {});
bool is_this_machine(const std::string& host);

}  // namespace gridcast::launch
