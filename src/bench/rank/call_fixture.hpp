// One rank's share of one call: its buffers and arguments, and the check of what came back.
#pragma once

#include "bench/rank/store.hpp"
#include "gridcast/gridcast.hpp"
#include "workload/call_params.hpp"

namespace gridcast::bench {

using SharedMembers = std::shared_ptr<const std::vector<Rank>>;

class CallFixture {
 public:
  CallFixture(const workload::Script& script, workload::CallIndex call_index,
              workload::RankGroup group, Rank rank, Store& store, SharedMembers members);

  const SharedMembers& members() const { return members_; }
  Store& store() const { return *store_; }
  // Both come before furnish(), if the output is a shared result.
  void expect_result() { has_result_ = true; }
  void name_result(ByteSpan result) { result_ = result; }
  // What furnish() will take from the store.
  std::array<std::size_t, 2> sizes() const;
  // Makes the input and poisons the output.
  void furnish();
  // After the members have changed. Others may be waiting, so it redoes only what it must.
  void recast(SharedMembers members);
  // Makes the input and poisons the output again, for a batch that is redone.
  void start_afresh();
  Call call() const;
  Duration compute_time() const { return compute_time_; }

  // Before the call: whether the output is as furnish() left it.
  bool untouched() const { return store_->glance(output_) == glance_; }
  // After a failure: whether the output was zeroed, if it is a separate one.
  std::optional<bool> note_failure();
  void note_success() { glance_ = store_->glance(output_); }

  struct Verdict {
    bool right = false;
    std::uint64_t shared_digest = 0;  // Of a result that every member must hold alike.
    std::uint64_t own_digest = 0;     // Of a result that is this rank's alone.
  };
  Verdict judge() const;

 private:
  struct Deal;

  workload::CallParams params() const { return {*script_, call_index_, group_, *members_}; }
  std::shared_ptr<const Deal> deal() const;
  void cast();
  void cast_exchange();
  bool may_leave_gaps() const;
  bool one_buffer() const;
  void poison_output();
  Inputs inputs() const;
  bool holds(ByteSpan bytes, Rank rank, std::size_t offset) const;
  bool holds_blocks() const;
  bool holds_sides() const;
  bool holds_messages() const;
  bool output_is_right() const;

  const workload::Script* script_;
  const workload::WorkloadStep* step_;
  workload::CallIndex call_index_;
  workload::RankGroup group_;
  Rank rank_;
  Store* store_;
  SharedMembers members_;

  Rank root_ = 0;
  Duration compute_time_{};
  std::shared_ptr<const std::vector<std::size_t>> counts_;  // Null if the blocks are even.
  std::vector<std::size_t> receive_counts_;
  Pattern pattern_;
  std::size_t block_offset_ = 0;
  std::size_t input_size_ = 0;
  std::size_t output_size_ = 0;

  std::array<ByteSpan, 2> rooms_;
  bool has_result_ = false;
  ByteSpan result_;
  ByteSpan input_;
  ByteSpan output_;
  std::uint64_t glance_ = 0;
};

}  // namespace gridcast::bench
