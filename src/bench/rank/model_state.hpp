// What a rank of a workload with a [checkpoint] saves: its place in the script, and bytes that are
// new in each timestep.
#pragma once

#include "bench/rank/store.hpp"
#include "gridcast/state.hpp"
#include "workload/call_params.hpp"
#include "workload/script.hpp"

namespace gridcast::bench {

class ModelState {
 public:
  ModelState(const workload::Script& script, Store& store)
      : script_(script), store_(store), bytes_(store.take(script.checkpoints.value().bytes)) {
    store_.poison(bytes_);
  }

  // Makes it what it is before this part, which begins a timestep.
  void advance_to(workload::PartNumber next, Rank rank) {
    next_ = next;
    store_.fill(bytes_, inputs(), rank);
  }
  bool is_right(Rank rank) { return store_.holds(bytes_, inputs(), {&rank, 1}, 0); }
  workload::PartNumber next() const { return next_; }
  RankState parts() { return {{"next", next_}, {"bytes", bytes_}}; }
  std::size_t size() const { return bytes_.size(); }

 private:
  Inputs inputs() const { return {.key = workload::mix(~script_.seed, next_)}; }

  const workload::Script& script_;
  Store& store_;
  ByteSpan bytes_;
  workload::PartNumber next_ = 0;
};

}  // namespace gridcast::bench
