// What a node remembers of subgroups beyond those that it has open.
//
// A subgroup has no split. A node opens it when a rank there makes its first call, a barrier, and
// until that has succeeded it is *pending*. Members may call long after each other, and must still
// have one outcome. So:
//
// 1. A node that opens one tells its neighbours in the call tree (Opcode::inviting). That matters
//    only to those that will never call: one with a rank that has left the job, or one where the
//    name is spent. Either asks for a decision.
// 2. So does a caller that has not been told, by the parent, of some member's leaving or coming. It
//    cannot know whether that member will make this call.
// 3. A decision names the pending subgroups, and every member's node opens them then. All therefore
//    read the same fate from it, as for any other collective.
// 4. A failure ends the subgroup, and is kept here. It is the outcome of every later call for it.
//    A rank that comes back cannot tell a first call from a second, and hears of it by step 1.
// 5. But a decision may overtake that word. So the first to name a subgroup which such a rank holds
//    does not fail it. It invites every node instead, and the next has heard any kept failure.
// 6. Members that give other arguments wait in different subgroups. A rank says when it is blocked,
//    with no thread that could make another call. If another subgroup then keeps waiting for that
//    rank, its node asks for a decision. This fails those that wait, rank by rank, for a circle.
//    The word of step 1 may never reach that node. So a blocked rank's node also asks for a
//    decision if none has named the rank's own subgroup, and step 3 then tells all its members.
// 7. Its id comes of its parent, name, ranks and the last restore, and its splits' ids of that and
//    their numbers. So it must not open again while any descendant is open, even if all its members
//    have restarted. Each descendant's record names it, and a node that is admitted counts those
//    names as spent.
#pragma once

#include <set>

#include "engine/recovery_report.hpp"

namespace gridcast::engine {

class SubgroupLedger {
 public:
  // Returns false if that rank has called for it before.
  bool note_call(CommunicatorId id, Slot slot);
  void note_failure(CommunicatorId id, const Failure& failure) { failures_.emplace(id, failure); }
  // A failure that only this rank had, since the others had opened it with its earlier self.
  void note_answer(CommunicatorId id, Slot slot, const Failure& failure) {
    answers_.emplace(std::pair(id, slot), failure);
  }
  // It or a descendant was open at the admission, so it was opened before these ranks were there.
  void note_admission(CommunicatorId id) { admitted_to_.insert(id); }

  std::optional<Failure> failure_of(CommunicatorId id) const;
  std::optional<Failure> answer_to(CommunicatorId id, Slot slot) const;
  // Whether this node has had it open. It never opens it again.
  bool is_spent(CommunicatorId id) const;

 private:
  // Each is sorted. They only ever grow, and a set would take six times the room.
  std::map<Slot, std::vector<CommunicatorId>> called_;
  std::map<CommunicatorId, Failure> failures_;
  std::map<std::pair<CommunicatorId, Slot>, Failure> answers_;
  std::set<CommunicatorId> admitted_to_;
};

}  // namespace gridcast::engine
