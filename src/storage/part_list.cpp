#include "storage/part_list.hpp"

namespace gridcast::storage {

void PartList::add(const Stamp& checkpoint, const std::set<std::uint64_t>& ranks) {
  for (const std::uint64_t rank : ranks) {
    auto& ranges = ranges_[checkpoint];
    if (ranges.empty() || ranges.back().second + 1 != rank) ranges.emplace_back(rank, rank);
    ranges.back().second = rank;
  }
}

std::vector<std::uint64_t> PartList::ranks_below(std::uint64_t limit,
                                                 const Stamp& checkpoint) const {
  std::vector<std::uint64_t> ranks;
  if (!ranges_.contains(checkpoint)) return ranks;
  for (const auto& [first, last] : ranges_.at(checkpoint)) {
    for (std::uint64_t rank = first; rank <= last && rank < limit; ++rank) ranks.push_back(rank);
  }
  return ranks;
}

}  // namespace gridcast::storage
