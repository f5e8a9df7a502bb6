// Each rank of an exchange knows only its own messages. Before the members can plan one whose
// pattern they do not know, they take a census, within the same attempt.
//
// Its messages follow the call tree:
//
//   called, matched   as in commit.hpp, so that a rank which made another call is a mismatch
//   tally             up, as a parcel: that of the sender's whole subtree (tally.hpp)
//   findings          down, as a parcel: who disagrees, or else what the plan needs to know
//
// Invariants:
//
// 1. All members get the same findings, and those follow from the calls and the members alone.
// 2. No byte of a caller's is sent until its node has the findings, and they name no culprit.
// 3. It decides no outcome. The attempt then runs a whole commit, even to fail the call. A node has
//    its findings only after its parent had `matched`, so the two rounds of `called` never mix.
// 4. Nothing here outlives its map. Under the next, all members take the census again, even those
//    whose data has begun to move.
#pragma once

#include "engine/commit.hpp"
#include "engine/round_trip.hpp"
#include "engine/tally.hpp"

namespace gridcast::engine {

class Census final : Commit::Listener {
 public:
  Census(const Waves& waves, std::span<const LocalCall> calls);

  // Of the attempt's packets, those that are for the census.
  bool wants(const fabric::Packet& packet) const;
  void on_packet(fabric::Packet&& packet);
  // Returns whether more could be done at once. It must go on until the commit, since a child may
  // still ask for a lost packet.
  bool advance();

  // Its `called` and `matched`. It is never prepared.
  const Commit& matching() const { return matching_; }
  const std::optional<CensusFindings>& findings() const { return findings_; }
  std::span<const LocalCall> calls() const { return calls_; }

 private:
  void on_matched() override {}
  void on_committed() override {}
  base::Bytes summarize(const std::deque<Parcel>& from_children) const;

  const Waves& waves_;
  std::vector<LocalCall> calls_;
  Commit matching_;
  RoundTrip round_trip_;
  std::optional<CensusFindings> findings_;
};

}  // namespace gridcast::engine
