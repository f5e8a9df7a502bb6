#include "engine/missed_failures.hpp"

#include <algorithm>

#include "base/invariant.hpp"

namespace gridcast::engine {

void MissedFailures::add(Sequence sequence, const Failure& failure) {
  if (pages_.empty() || pages_.rbegin()->second.runs.size() == kMostRuns ||
      sequence - pages_.rbegin()->first >= UINT32_MAX) {
    pages_.try_emplace(sequence);
  }
  auto& [first, page] = *pages_.rbegin();
  const auto kind =
      static_cast<std::uint32_t>(std::ranges::find(page.kinds, failure) - page.kinds.begin());
  if (kind == page.kinds.size()) page.kinds.push_back(failure);
  if (page.runs.empty() || page.runs.back().kind != kind) page.runs.push_back({.kind = kind});
  page.runs.back().end = static_cast<std::uint32_t>(sequence + 1 - first);
}

bool MissedFailures::has(Sequence sequence) const {
  const auto beyond = pages_.upper_bound(sequence);
  if (beyond == pages_.begin()) return false;
  const auto& [first, page] = *std::prev(beyond);
  return sequence - first < page.runs.back().end;
}

const Failure& MissedFailures::at(Sequence sequence) const {
  GRIDCAST_ASSERT(!pages_.empty() && pages_.begin()->first <= sequence);
  const auto& [first, page] = *std::prev(pages_.upper_bound(sequence));
  const auto run = std::ranges::upper_bound(page.runs, sequence - first, {}, &Run::end);
  GRIDCAST_ASSERT(run != page.runs.end());
  return page.kinds[run->kind];
}

void MissedFailures::forget_before(Sequence sequence) {
  while (!pages_.empty() &&
         pages_.begin()->first + pages_.begin()->second.runs.back().end <= sequence) {
    pages_.erase(pages_.begin());
  }
}

}  // namespace gridcast::engine
