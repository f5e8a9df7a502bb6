// Slurm's names for its nodes need be in no name service.
#pragma once

#include <optional>
#include <string>

namespace gridcast::launch {

// The NodeAddr of a node of this process's allocation, which may be another name. Slurm is asked
// once.
std::optional<std::string> slurms_address_of(const std::string& node);

}  // namespace gridcast::launch
