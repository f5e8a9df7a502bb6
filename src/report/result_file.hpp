// The JSON that `gridcast bench --json` writes, read back. The file may come from anywhere, so
// every number that becomes an index or a size is checked here.
#pragma once

#include <nlohmann/json.hpp>

#include "report/schedule.hpp"

namespace gridcast::report {

// These throw std::invalid_argument or nlohmann::json::exception.
std::uint64_t whole_number(const nlohmann::json& value, std::uint64_t least, std::uint64_t most);
const nlohmann::json& list_at(const nlohmann::json& object, const char* key);
// Of a workload or a timestep, with the steps of each loop in its place.
std::vector<nlohmann::json> steps_of(const nlohmann::json& object);
NodeId read_node(const nlohmann::json& value, const Shape& shape);
// From an object with `dead` and `cut`.
Map read_map(const nlohmann::json& damage, const Shape& shape);
workload::Workload read_workload(const nlohmann::json& workload);
Algorithms read_algorithms(const nlohmann::json& workload);

}  // namespace gridcast::report
