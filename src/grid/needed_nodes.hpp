// Nodes that a job keeps though they are cut off, since it could not go on without them anyway.
//
// A torus that has lost a row is a cylinder, which a second lost row cuts in two:
//
//     x x x x    lost before
//     o o o o    cut off, but needed
//     x x x x    lost now
//     . . . .    a majority, but too few for the ranks
//     . . . .
//
// If the smaller piece were left out, it would forget its checkpoints, and every copy would have to
// lie across the middle of the grid. But the job must wait for a repair in any case, and that joins
// the pieces again. So once a job has gone on without a row or a column:
//
// 1. No map leaves out a member that may only be cut off, unless it can hold all ranks.
// 2. A piece that is needed waits for the rest without `isolation-timeout`.
// 3. Partners need not guard against the cutting off of such a piece.
//
// The first two are in membership/next_map.hpp, and the last in cut_offs.hpp.
// tests/model/cut_offs.pml checks them together.
//
// All this needs the setting `near-partners`. It takes a save on 33x32 from 35 s to 2.1 while a row
// is away. It is off because far partners also outlive the death of the piece that is cut off. Turn
// it on where rows fail one at a time. See journal/decisions/keeping-needed-nodes.md.
#pragma once

#include <span>

#include "grid/map.hpp"

namespace gridcast {

// Whether this torus with spares has lost a whole row or column, and can still hold all ranks.
bool goes_on_without_a_line(const Map& map);

// Whether all the nodes that do not reach this piece are too few for the ranks, however many are
// repaired. Any node beside the piece reaches it once it runs.
bool is_needed(const Map& map, std::span<const NodeId> piece);

}  // namespace gridcast
