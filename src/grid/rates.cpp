#include "grid/rates.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <vector>

namespace gridcast {

Share step_below(double fraction) {
  constexpr std::array kSteps = {100, 90, 80, 70, 60, 50, 40, 30, 20, 15, 10, 7, 5, 3, 2};
  constexpr double kNearEnough = 0.97;
  for (const int step : kSteps) {
    if (100 * fraction >= kNearEnough * step) return static_cast<Share>(step);
  }
  return Share{1};
}

bool Rates::fits(const Shape& shape) const {
  const auto is_slow = [](Share share) { return share > Share{0} && share < Share::full; };
  const auto link_fits = [&](const auto& entry) {
    const auto [one, other] = entry.first;
    return one < other && index(other) < shape.size() && shape.direction(one, other) &&
           is_slow(entry.second);
  };
  const auto port_fits = [&](const auto& entry) {
    return index(entry.first) < shape.size() && is_slow(entry.second);
  };
  return std::ranges::all_of(links_, link_fits) && std::ranges::all_of(ports_, port_fits);
}

std::string Rates::describe() const {
  std::vector<std::string> parts;
  parts.reserve(links_.size() + ports_.size());
  for (const auto& [link, share] : links_) {
    parts.push_back(fmt::format("link {}-{} at {}%", index(link.first), index(link.second),
                                static_cast<int>(share)));
  }
  for (const auto& [node, share] : ports_)
    parts.push_back(fmt::format("port {} at {}%", index(node), static_cast<int>(share)));
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace gridcast
