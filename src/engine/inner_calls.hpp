// An *inner call* is one that a rank makes inside a batch, but on another communicator. Ranks get
// different distances in a batch that fails, so such a call must use up nothing outside it.
//
// The inner calls of one batch on one communicator therefore run in a CommState of their own, an
// *inner* one, which numbers them from 0 and ends with the batch. Its id is made from the batch's
// number, so no packet or report of one batch can be taken for another's.
//
// Invariants, which tests/model/inner_calls.pml checks:
//
// 1. An inner call begins only while its batch is the outer communicator's first undecided number.
//    So a change of members fails the only batch in which any can have been made.
// 2. A batch's end begins only once the node's inner calls have all had their results.
// 3. An inner call fails only with its batch. If it finds a failure of its own, it stands still and
//    asks for a recovery, whose verdict makes that the batch's.
// 4. So does a verdict that finds it waiting in a batch that some rank has abandoned, or for a rank
//    that has gone on to something else. Any long wait asks for one.
// 5. A call that has begun may hold links. So if its batch fails between recoveries, it asks for
//    one, and only that ends it.
#pragma once

#include "engine/recovery_report.hpp"

namespace gridcast::engine {

// For the calls of a batch that has outlived the one around it, once that one's failure is
// forgotten.
inline Failure batch_has_ended() {
  return {.error = Error::refused, .reason = "the batch around this one has ended"};
}

// For the leader. Gives each batch the failure that its inner calls show, by 3 and 4.
void judge_inner_calls(RecoveryReport& verdict);

// For a batch's own members: what the above has found, in their ranks.
std::optional<Failure> failure_inside(const CommProgress& verdict,
                                      const std::vector<Rank>& world_ranks,
                                      const RankList& members);

}  // namespace gridcast::engine
