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
    place_ = mark() << kPartBits | next;
    store_.fill(bytes_, inputs(), rank);
  }
  bool is_right(Rank rank) { return store_.holds(bytes_, inputs(), {&rank, 1}, 0); }
  workload::PartNumber next() const { return place_ % (std::uint64_t{1} << kPartBits); }
  // Checkpoints of the first version have no mark.
  bool is_of_this_script() const { return place_ == next() || place_ >> kPartBits == mark(); }
  RankState parts() { return {{"next", place_}, {"bytes", bytes_}}; }
  std::size_t size() const { return bytes_.size(); }

 private:
  static constexpr unsigned kPartBits = 40;

  Inputs inputs() const {
    const std::uint64_t key = workload::mix(~script_.seed, next());
    const std::string& data = script_.checkpoints.value().data;
    if (data.empty()) return {.key = key};
    return {.key = key, .type = Type::f64, .field = &workload::Field::of(data)};
  }
  // Of all that gives the state its meaning. Never 0.
  std::uint64_t mark() const {
    const std::uint64_t has_data = script_.checkpoints.value().data.empty() ? 0 : 1;
    return workload::mix(script_.seed + has_data, script_.parts.size()) >> kPartBits | 1U;
  }

  const workload::Script& script_;
  Store& store_;
  ByteSpan bytes_;
  std::uint64_t place_ = 0;  // The mark, and below it the number of the next part.
};

}  // namespace gridcast::bench
