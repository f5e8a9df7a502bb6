#include "plan/ways.hpp"

#include <algorithm>

namespace gridcast::plan {

FlowRoute joined_way(const std::vector<FlowRoute>& parts) {
  std::vector<SplitPath> paths;
  for (const FlowRoute& way : parts) {
    const auto same = std::ranges::find_if(paths, [&](const SplitPath& path) {
      return path.route == way.route && path.relayed == way.relayed;
    });
    if (same == paths.end()) {
      paths.push_back({way.route, way.relayed});
    } else {
      ++same->parts;
    }
  }
  std::ranges::stable_sort(paths, std::greater(), &SplitPath::parts);
  FlowRoute joined{paths.front().route, paths.front().relayed};
  if (paths.size() > 1) joined.split = std::move(paths);
  return joined;
}

}  // namespace gridcast::plan
