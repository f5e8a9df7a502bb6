#include "grid/second_partners.hpp"

#include <algorithm>

namespace gridcast {

std::vector<SecondPartner> choose_second_partners(const RankTable& ranks,
                                                  const FailureDomains& domains,
                                                  std::span<const Rank> partners) {
  const Overlap overlap(ranks, domains);
  const auto step = static_cast<Rank>(ranks.per_node());
  std::vector<int> copies(ranks.size());
  for (const Rank partner : partners) ++copies[partner];
  std::vector<SecondPartner> seconds;
  for (Rank first = 0; first < ranks.size(); first += step) {
    const NodeId own = ranks.holder(first);
    const auto losses_with = [&](Rank keeper) {
      return overlap.losses_of(own, ranks.holder(partners[first]), ranks.holder(keeper));
    };
    if (losses_with(first) == std::pair(0, 0)) continue;
    const auto drawback = [&](Rank keeper) {
      const auto [rows, columns] = ranks.shape().apart(own, ranks.holder(keeper));
      return std::tuple(losses_with(keeper), copies[keeper], rows + columns, keeper);
    };
    auto best = drawback(first);
    for (Rank keeper = 0; keeper < ranks.size(); keeper += step)
      best = std::min(best, drawback(keeper));
    const Rank keeper = std::get<3>(best);
    if (losses_with(keeper) == losses_with(first)) continue;
    ++copies[keeper];
    for (Rank slot = 0; slot < step; ++slot) seconds.push_back({first + slot, keeper + slot});
  }
  return seconds;
}

}  // namespace gridcast
