// The rings of an allreduce, in a job that has spares but no routers.
//
// A moved rank's flows are then relayed through dozens of ports that are full already. Four things
// keep that cheap. journal/decisions/planning-on-homes.md has what each gains.
//
// 1. Only sums go round the rings. Totals are only copied, so they go along open lines. A line ends
//    on both sides of a moved rank's home, and takes in the rank where it really is:
//
//        a   b   x   d   e   c      sums:    a b c d e, and round to a
//                                   totals:  d e c a b, both ways
//
//    Other rows' lines end at a cut, or else at the grid's edges. That leaves the spares in its
//    last column half of their ports for others' sums.
// 2. Each relayed flow is split among many paths (see split_relays.hpp).
// 3. A relay holds a packet for about three packets' time. So packets are short, and a ring has
// many
//    more of them in flight.
// 4. All rings keep to the pace of the fullest port. One that ran ahead would fill the queues in
//    which the moved rank's packets wait, and all columns wait for that rank's ring in the end.
#pragma once

#include "plan/patterns/line.hpp"

namespace gridcast::plan {

// Whether this is such a job, and a rank has moved or a link is cut.
bool has_relayed_rings(const PlanContext& actual);

// Where the local node's row meets its column.
struct RowEnds {
  std::size_t position = 0;
  Flows sums;    // These bring the rest of the row's sum of its piece,
  Flows totals;  // and these take that piece's total.
};

// `pieces` go by position on a ring, and each is `owned` bytes in all rounds together.
RowEnds along_relayed_rings(Plan& plan, std::span<const Line> rings, const Chunks& pieces,
                            std::size_t owned, std::size_t rounds, std::size_t window);

// Whether this is a long allreduce in such a job, which rings can do. It must keep its algorithm
// after a takeover, and any other would then take two or three times as long.
bool is_left_to_rings(const PlanContext& context, const Problem& problem);

}  // namespace gridcast::plan
