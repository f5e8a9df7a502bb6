// One rank's share of one call: its buffers and arguments, and the check of what came back.
#pragma once

#include "bench/casting.hpp"
#include "bench/store.hpp"
#include "gridcast/gridcast.hpp"

namespace gridcast::bench {

using Members = std::shared_ptr<const std::vector<Rank>>;

class Exercise {
 public:
  Exercise(const Script& script, Cue cue, Group group, Rank rank, Store& store, Members members);

  const Members& members() const { return members_; }
  // What furnish() will take from the store.
  std::array<std::size_t, 2> sizes() const;
  // Makes the input and poisons the output.
  void furnish();
  // After the members have changed. Others may be waiting, so it redoes only what it must.
  void recast(Members members);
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
  Casting casting() const { return {*script_, cue_, group_, *members_}; }
  void cast();
  bool one_buffer() const;
  void poison_output();
  Inputs inputs() const;
  bool holds(Buffer bytes, Rank rank, std::size_t offset) const;
  bool holds_blocks() const;
  bool holds_sides() const;
  bool output_is_right() const;

  const Script* script_;
  const Step* step_;
  Cue cue_;
  Group group_;
  Rank rank_;
  Store* store_;
  Members members_;

  Rank root_ = 0;
  Duration compute_time_{};
  std::vector<std::size_t> counts_;  // Empty if the blocks are even.
  std::size_t block_offset_ = 0;
  std::size_t input_size_ = 0;
  std::size_t output_size_ = 0;

  std::array<Buffer, 2> rooms_;
  Buffer input_;
  Buffer output_;
  std::uint64_t glance_ = 0;
};

}  // namespace gridcast::bench
