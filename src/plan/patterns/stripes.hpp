// Ways to cut a vector into pieces, one for each round of a loop.
#pragma once

#include "plan/problem.hpp"

namespace gridcast::plan {

constexpr std::size_t divide_up(std::size_t amount, std::size_t by) {
  return (amount + by - 1) / by;
}

// The bytes that one step covers over all its rounds. The fields are those of a Step.
struct Stripe {
  Range range;
  std::size_t stride = 0;
  std::size_t limit = SIZE_MAX;
  std::size_t lag = 0;
};

// The size of all but the last of `parts` pieces of `bytes`, in whole elements.
constexpr std::size_t piece_size(std::size_t bytes, std::size_t parts, std::size_t element) {
  return divide_up(bytes / element, parts) * element;
}

// A range, front to back over `rounds`.
inline Stripe slices(Range range, std::size_t rounds, std::size_t element) {
  const std::size_t slice = piece_size(range.size, rounds, element);
  return {{range.offset, slice}, slice, range.end()};
}

// The vector or a part of it, dealt like cards: in each round, one piece to every hand. Pieces are
// made just small enough for the last round to be about as full as the rest.
class BlockCyclic {
 public:
  BlockCyclic(const Problem& problem, std::size_t part_count, std::size_t largest_piece)
      : BlockCyclic({0, problem.bytes}, problem.element, part_count, largest_piece) {}
  // The range is not empty.
  BlockCyclic(Range range, std::size_t element, std::size_t part_count, std::size_t largest_piece)
      : range_(range),
        part_count_(part_count),
        rounds_(divide_up(range.size, part_count * largest_piece)),
        piece_(piece_size(range.size, part_count * rounds_, element)) {}

  std::size_t rounds() const { return rounds_; }
  Stripe part_index(std::size_t part_index) const {
    return {{range_.offset + part_index * piece_, piece_}, part_count_ * piece_, range_.end()};
  }

 private:
  Range range_;
  std::size_t part_count_;
  std::size_t rounds_;
  std::size_t piece_;
};

}  // namespace gridcast::plan
