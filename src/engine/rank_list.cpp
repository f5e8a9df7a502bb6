#include <algorithm>
#include <iterator>

#include "engine/commands.hpp"

namespace gridcast::engine {

RankList::RankList(const std::vector<Rank>& ranks) {
  for (const Rank rank : ranks) {
    if (!runs_.empty() && runs_.back().count == 1) runs_.back().step = rank - runs_.back().first;
    if (!runs_.empty() && rank == runs_.back().first + runs_.back().count * runs_.back().step) {
      ++runs_.back().count;
    } else {
      runs_.push_back({rank, 0, 1});
    }
  }
}

std::vector<Rank> RankList::expand() const {
  std::size_t count = 0;
  for (const Run& run : runs_) count += run.count;
  std::vector<Rank> ranks;
  ranks.reserve(count);
  for (const Run& run : runs_) {
    for (int i = 0; i < run.count; ++i) ranks.push_back(run.first + i * run.step);
  }
  return ranks;
}

bool RankList::within(int size) const {
  std::int64_t total = 0;
  for (const Run& run : runs_) {
    const std::int64_t last = run.first + (std::int64_t{run.count} - 1) * run.step;
    total += run.count;
    if (run.count < 1 || std::min<std::int64_t>(run.first, last) < 0 ||
        std::max<std::int64_t>(run.first, last) >= size) {
      return false;
    }
  }
  return total <= size;
}

RankList united(const RankList& one, const RankList& other) {
  std::vector<Rank> ranks;
  std::ranges::set_union(one.expand(), other.expand(), std::back_inserter(ranks));
  return RankList(ranks);
}

RankList without(const RankList& all, const RankList& some) {
  std::vector<Rank> ranks;
  std::ranges::set_difference(all.expand(), some.expand(), std::back_inserter(ranks));
  return RankList(ranks);
}

}  // namespace gridcast::engine
