// One rank's buffers for one call, and the judgement of every byte in and around them.
#pragma once

#include "drawn_pattern.hpp"

namespace gridcast::faults {

// By node, the first of the world's ranks that began there. Nothing for a spare.
using RanksByPlace = std::vector<std::optional<Rank>>;
RanksByPlace ranks_by_place(const Communicator& world);

class Specimen {
 public:
  Specimen(const Recipe& recipe, Communicator on, bool in_place, const RanksByPlace& places);
  Specimen(const Specimen&) = delete;

  Call call();
  std::size_t input_bytes() const { return input_.size; }
  std::size_t output_bytes() const {
    return rank_ == root_ && recipe_.collective == Collective::broadcast ? 0 : output().size();
  }
  // The fields that a history's lines have for it.
  std::string describe_call() const;
  std::string describe_buffers(const Outcome& outcome);
  // Since it was made, or since describe_buffers().
  bool touched() const;
  // Where its shared result lies. Null if it has none.
  const std::byte* result() const { return result_.data(); }
  // Just before the call. An earlier one may have changed that result.
  void look_at_result() { result_snapshot_.assign(result_.begin(), result_.end()); }

 private:
  using Bytes = std::vector<std::byte>;
  struct Part {
    std::size_t offset = 0;
    std::size_t size = 0;
    std::span<std::byte> of(std::span<std::byte> all) const { return all.subspan(offset, size); }
  };

  void choose_sizes();
  bool may_share_result(const Communicator& on) const;
  void place_buffers(Communicator& on);
  std::span<std::byte> output() const;
  void find_neighbours(const Communicator& on, const RanksByPlace& places);
  Part block(Rank rank) const { return {starts_[rank], starts_[rank + 1] - starts_[rank]}; }
  std::string flaw() const;
  bool is_exact(const std::vector<Rank>& members);
  void expect_copies(const std::vector<Rank>& members, std::span<std::byte> expected) const;
  bool surroundings_intact(Part changed) const;
  std::string describe_bits() const;

  Recipe recipe_;
  Rank rank_;
  int size_;
  Rank root_;
  bool in_place_;
  std::size_t whole_ = 0;
  std::vector<std::size_t> counts_;
  std::vector<std::size_t> starts_;  // Of each rank's block, in bytes, and then the end.
  std::array<std::optional<Rank>, 4> neighbours_;
  DrawnPattern peers_;

  Bytes private_;
  SharedBuffer<std::byte> allocated_;
  std::span<std::byte> memory_;  // One of those.
  SharedResult<std::byte> result_;
  Bytes result_snapshot_;
  Bytes snapshot_;
  Part input_;
  Part output_;
};

}  // namespace gridcast::faults
