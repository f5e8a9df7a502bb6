// Lets every member of a small communicator hear from all the others, with no root in the way.
//
// The members fill a rectangle, in whose rows and columns all are neighbours (plan::RowAndColumn):
//
//   1. Each tells the others in its row.
//   2. Once it has heard its whole row, each tells the others in its column, for that row.
//
// That is half of a tree's hops. They are also the hops of a short sum's data (see
// plan/patterns/segments.hpp), so on real links both share their writes.
//
// Invariant, which tests/model/rounds.pml checks: a node is through only once every member has
// begun, and it has itself sent all that it owes.
#pragma once

#include "engine/waves.hpp"

namespace gridcast::engine {

class Rounds {
 public:
  enum Line : std::uint8_t { kRow, kColumn };

  Rounds(Opcode in_row, Opcode in_column) : opcodes_{in_row, in_column} {}

  void on_heard(Line line) { ++heard_[line]; }
  // For a node that has its own word to give. The amounts go to the row and to the column. Returns
  // whether it is through.
  bool advance(const Waves& waves, std::uint32_t tag = 0,
               std::array<std::uint32_t, 2> amounts = {});

 private:
  std::array<Opcode, 2> opcodes_;
  std::array<std::uint8_t, 2> heard_{};
  std::array<bool, 2> has_told_{};
};

}  // namespace gridcast::engine
