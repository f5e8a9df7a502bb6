// What a launcher knows of its job's standby machines, for `gridcast status`.
#pragma once

#include <map>
#include <string>
#include <tuple>
#include <vector>

namespace gridcast::observe {

struct StandbyReport {
  std::vector<std::string> ready;                // Hosts without a place that would take one,
  std::vector<std::string> missing;              // and those that are silent, or not of the run.
  std::map<std::string, std::string> stand_ins;  // Who has the place that --hosts gives each.

  bool operator==(const StandbyReport&) const = default;
  auto fields() { return std::tie(ready, missing, stand_ins); }
};

}  // namespace gridcast::observe
