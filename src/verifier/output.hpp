// A node's output buffer, in symbolic bytes.
#pragma once

#include "verifier/network.hpp"
#include "verifier/terms.hpp"

namespace gridcast::verifier {

class Output {
 public:
  struct Written {
    std::size_t offset = 0;
    TermRange piece;
    LaneId lane = kNoLane;

    std::size_t end() const { return offset + piece.size; }
  };

  // A lane may write over its own bytes. Returns the other lane if it meets another's.
  std::optional<LaneId> write(const Written& written);
  // As much as is of one piece from the start of `range` on, or nothing if that is unwritten.
  std::optional<Written> read(plan::Range range) const;

 private:
  std::size_t first_ending_after(std::size_t offset) const;
  void split_at(std::size_t offset);
  void join_to_previous(std::size_t at);

  // Disjoint and ascending. For most plans a vector is quicker than a tree:
  // journal/decisions/verifier.md.
  std::vector<Written> written_;
};

}  // namespace gridcast::verifier
