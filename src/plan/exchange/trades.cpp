#include "plan/exchange/trades.hpp"

#include <algorithm>
#include <unordered_map>

namespace gridcast::plan {

Trades Trades::of(std::vector<Trade> list, bool is_whole) {
  Trades trades{std::move(list), is_whole};
  std::ranges::sort(trades.list);
  trades.count = trades.list.size();
  for (const auto end : {&Trade::from, &Trade::to}) {
    std::unordered_map<NodeId, std::pair<std::uint64_t, std::uint64_t>> totals;
    for (const Trade& trade : trades.list) {
      auto& [elements, peers] = totals[trade.*end];
      trades.most_elements = std::max(trades.most_elements, elements += trade.elements);
      trades.most_peers = std::max(trades.most_peers, ++peers);
    }
  }
  return trades;
}

}  // namespace gridcast::plan
