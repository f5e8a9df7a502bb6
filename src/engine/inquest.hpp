// Fails one sequence number whose calls disagree, on all of a communicator's members, while the
// rest of the grid goes on. The call root opens it once every member has made the call in dispute.
//
// Its messages follow the call tree:
//
//   halt        down: stop this number's data. In a batch it names the first place that differs.
//   evidence    up, as a parcel: which ranks of the subtree made which call there
//   findings    down, as a parcel: the failure
//   prepared    up, from subtrees that hold the findings
//   committed   down, and by the shortcuts. So it is ahead of the news that a rank has exited on
//   it.
//
// A mismatch with a `leave` ends the leavers' nodes, which may be most of the map. So the findings
// are then empty, and a recovery decides, while all are still there to vote.
//
// Invariants, which tests/model/batch.pml checks:
//
// 1. A node returns the failure only if every member holds it. So a recovery that finds all
//    survivors prepared gives them the same, and one that does not knows that nobody has it.
// 2. While the world is the only communicator, data may have set out over borrowed links. So a node
//    passes no more of it, and lets its links empty, before it sends a parcel or is prepared.
// 3. Nothing here outlives its map. Under the next, the mismatch is found again.
#pragma once

#include "engine/recovery_report.hpp"
#include "engine/round_trip.hpp"

namespace gridcast::engine {

class Inquest {
 public:
  // `evidence` has the callers, forms and refusals of this node's ranks, at that place. A change of
  // members ends the messages' life, which takes a decision, on any communicator that can have
  // them.
  Inquest(NodeContext& context, const LocalView& view, Sequence sequence, BatchPlace place,
          CommProgress evidence, bool has_messages);
  Inquest(const Inquest&) = delete;  // Its round trip refers to it.
  Inquest& operator=(const Inquest&) = delete;

  static BatchPlace place_in(const fabric::Packet& halt);
  void on_packet(fabric::Packet&& packet);
  // Returns whether more could be done at once.
  bool advance();

  // The node is prepared once it has these.
  const std::optional<Failure>& findings() const { return findings_; }
  bool wants_recovery() const { return wants_recovery_; }  // Only the call root does.
  bool committed() const { return committed_; }

 private:
  base::Bytes summarize(const std::deque<Parcel>& from_children);
  void on_committed();

  Waves waves_;
  BatchPlace place_;
  CommProgress evidence_;
  RoundTrip round_trip_;
  std::optional<Failure> findings_;
  std::size_t children_prepared_ = 0;
  bool links_are_clear_;
  bool has_messages_;
  bool wants_recovery_ = false;
  bool said_prepared_ = false;
  bool committed_ = false;
};

}  // namespace gridcast::engine
