#include "plan/exchange/trades.hpp"

#include <xxhash.h>

#include <algorithm>
#include <array>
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
  trades.seal();
  return trades;
}

void Trades::seal() {
  static_assert(std::has_unique_object_representations_v<Trade>);
  const std::array<std::uint64_t, 4> words = {is_whole ? 1U : 0U, count, most_elements, most_peers};
  hash = XXH3_64bits_withSeed(list.data(), list.size() * sizeof(Trade),
                              XXH3_64bits(words.data(), sizeof words));
}

}  // namespace gridcast::plan
