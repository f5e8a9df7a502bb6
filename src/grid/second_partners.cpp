#include "grid/second_partners.hpp"

#include <algorithm>

namespace gridcast {

std::vector<SecondPartner> choose_second_partners(const RankTable& ranks, const Overlap& overlap,
                                                  std::span<const Rank> partners) {
  const auto step = static_cast<Rank>(ranks.per_node());
  std::vector<int> copies(ranks.size());
  for (const Rank partner : partners) ++copies[partner];
  std::vector<NodeId> nodes;
  for (Rank first = 0; first < ranks.size(); first += step) nodes.push_back(ranks.holder(first));
  std::vector<SecondPartner> seconds;
  for (Rank first = 0; first < ranks.size(); first += step) {
    const NodeId own = ranks.holder(first);
    std::vector keepers = {own, ranks.holder(partners[first])};
    for (auto losses = overlap.losses_of(keepers); losses != std::pair(0, 0);) {
      const bool is_first_of_them = keepers.size() == 2;
      keepers.push_back(own);
      const auto drawback = [&](Rank keeper) {
        keepers.back() = nodes[keeper / step];
        const auto [rows, columns] = ranks.shape().apart(own, keepers.back());
        return std::tuple(overlap.losses_of(keepers), copies[keeper], rows + columns, keeper);
      };
      auto best = drawback(first);
      for (Rank keeper = 0; keeper < ranks.size(); keeper += step)
        best = std::min(best, drawback(keeper));
      const auto [left, kept, distance, keeper] = best;
      if (is_first_of_them ? left == losses : left.first == losses.first) break;
      losses = left;
      keepers.back() = ranks.holder(keeper);
      ++copies[keeper];
      for (Rank slot = 0; slot < step; ++slot) seconds.push_back({first + slot, keeper + slot});
    }
  }
  std::ranges::stable_sort(seconds, {}, &SecondPartner::of);
  return seconds;
}

}  // namespace gridcast
