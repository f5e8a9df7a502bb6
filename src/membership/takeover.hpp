// Who holds which ranks under the next map, in a job with spares.
//
// There are no messages of its own. The leader of a recovery works the holders out from the last
// map and its survey, and they are part of its Decision (see agreement.hpp).
//
// Invariants, which tests/model/holders.pml checks, and recovery.pml with -DSPARES:
//
// 1. Each map gives a rank one holder, and a process acts as a rank only under maps that say so.
//    Packets carry their map's epoch, so an old holder that wakes adds nothing to a later result.
// 2. A member that survives keeps its ranks. So a process has one rank for life, and one that is
//    left out does not come back (see engine::Node).
//    A living rank moves only by its node's leaving (checkpoint/hand_over.cpp).
// 3. No rank is absent while there are nodes enough for all.
// 4. Idle nodes vote. They are fewer than the holders, since a job has fewer spares than homes. So
//    they are never a quorum alone, which could start the job again beside holders that still run.
// 5. If all the ranks that need a holder can have one with the whole record, they do.
#pragma once

#include "grid/placement.hpp"
#include "membership/messages.hpp"

namespace gridcast::membership {

// In place of a call's number: the node keeps images that a mover has entrusted to it.
inline constexpr std::uint64_t kIsSuccessor = UINT64_MAX;

// Fills in the `moves` and the `takers` of the decision that follows `last`. Ranks that have lost
// their holder go to the first of these that is idle:
//
// 1. Their home, as when it was restarted before anybody missed it.
// 2. If most of a row's ranks need one: the node of their column, in a row that has room for them.
// 3. The nearest node on their home's machine, in its row if there is one.
// 4. The same on any machine.
//
// In the last two, another row that is mostly idle comes last, so that it stays whole for the
// second.
//
// A mover's successor (grid/movers.hpp) comes first, since only ranks bring images to a restore.
// If enough idle nodes have listened for a replay, only those that have listened longest count.
//
// If the idle are too few, ranks go only home, unless that would break invariant 4. The job must
// wait for a repair anyway, and a machine that then returns finds its ranks not scattered over the
// others. Before all that, `seats` move ranks to idle nodes, even from a home that lives. Only a
// first map may have any, or it would break invariant 2.
void give_out_ranks(Decision& decision, const Map& last, const Placement& placement,
                    const Holders::Moves& seats, const HeardSince& heard_since = {});

}  // namespace gridcast::membership
