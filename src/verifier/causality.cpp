#include "verifier/causality.hpp"

#include <algorithm>
#include <numeric>

namespace gridcast::verifier {

// Vector clocks would cost a word for each lane at each of millions of events. Few events begin a
// claim, so 64 of them at a time get a bit each, and one sweep carries the bits along the edges.
std::optional<std::size_t> Causality::unproved(std::span<const Edge> claims) const {
  std::vector<std::size_t> order(claims.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t claim) { return claims[claim].before; });

  std::vector<std::uint64_t> known;
  for (auto batch = order.begin(); batch != order.end();) {
    const EventId first = claims[*batch].before;
    std::vector<std::uint64_t> bits;
    known.clear();
    for (std::uint64_t bit = 1; batch + std::ssize(bits) != order.end();) {
      const auto claim = batch + std::ssize(bits);
      if (claim != batch && claims[*claim].before != claims[*(claim - 1)].before) bit <<= 1U;
      if (bit == 0) break;
      known.resize(std::max<std::size_t>(known.size(), claims[*claim].after - first + 1));
      known[claims[*claim].before - first] |= bit;
      bits.push_back(bit);
    }
    auto edge = std::ranges::lower_bound(edges_, first, {}, &Edge::after);
    for (; edge != edges_.end() && edge->after - first < known.size(); ++edge) {
      if (edge->before >= first) known[edge->after - first] |= known[edge->before - first];
    }
    for (const std::uint64_t bit : bits) {
      const std::size_t claim = *batch++;
      if ((known[claims[claim].after - first] & bit) == 0) return claim;
    }
  }
  return std::nullopt;
}

}  // namespace gridcast::verifier
