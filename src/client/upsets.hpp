// The batches in which this rank may have skipped calls. It is guarded by the session's lock.
//
// A communicator's calls take them to the node (engine/skipped_calls.hpp), until one that was made
// after the latest has succeeded.
#pragma once

#include <algorithm>
#include <map>

#include "client/state.hpp"

namespace gridcast::client {

// Whether calls on `inner` are inner calls in a batch of `outer`.
inline bool covers(const CommIdentity& outer, const CommIdentity& inner) {
  return outer.incarnation == inner.incarnation &&
         (outer.size == outer.homes.size() || std::ranges::count(inner.ancestors, outer.id) > 0);
}

// Whether this batch, outside any other, may stand at a number that its rank has skipped.
inline bool may_move(const engine::CollectiveArgs& end) {
  return !end.outer_batch && std::ranges::any_of(end.upsets, [&](const engine::OuterBatch& upset) {
    return upset.communicator != end.communicator;
  });
}

class Upsets {
 public:
  void note(engine::OuterBatch batch, bool has_all_ranks) {
    ++count_;
    Sequence& last = (has_all_ranks ? of_all_ranks_ : of_some_ranks_)[batch.communicator];
    last = std::max(last, batch.sequence);
  }
  std::uint64_t count() const { return count_; }

  std::vector<engine::OuterBatch> for_call_on(const CommStatus& status) const {
    std::vector<engine::OuterBatch> upsets;
    if (status.upsets_passed == count_) return upsets;
    for (const auto& [communicator, last] : of_all_ranks_) upsets.push_back({communicator, last});
    for (const engine::CommunicatorId ancestor : status.identity->ancestors) {
      if (const auto found = of_some_ranks_.find(ancestor); found != of_some_ranks_.end())
        upsets.push_back({ancestor, found->second});
    }
    return upsets;
  }

 private:
  std::map<engine::CommunicatorId, Sequence> of_all_ranks_;
  std::map<engine::CommunicatorId, Sequence> of_some_ranks_;
  std::uint64_t count_ = 0;
};

}  // namespace gridcast::client
