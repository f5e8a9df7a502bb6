// What a recovery learns about open collectives. The leader's tally is the verdict: each node reads
// the fate of its own collectives from it, by the same rules.
#pragma once

#include "engine/family.hpp"

namespace gridcast::engine {

// Of one communicator, over some of its nodes. They are never more than one collective apart.
struct Progress {
  Sequence next = 0;  // The first collective that is undecided on the foremost node.
  std::uint64_t successes = 0;
  bool some_lag = false;  // They are prepared for next - 1, which has succeeded.
  bool all_prepared = false;
  bool root_gone = false;
  bool deadline_passed = false;
  std::map<std::uint64_t, RankList> callers;  // Of `next`, by fingerprint.
  std::optional<Family> offspring;            // If `next` is a split, and prepared.

  auto fields() {
    return std::tie(next, successes, some_lag, all_prepared, root_gone, deadline_passed, callers,
                    offspring);
  }
};

struct Tally {
  bool grid_is_shared = false;
  std::map<CommunicatorId, Progress> communicators;
  std::map<CommunicatorId, Family> families;  // By their first child.

  // Empty if the bytes make no sense in a job of this many ranks.
  static Tally decode(const fabric::Bytes& bytes, int world_size);
  void add(Tally other);
  // Drops what no node needs in order to act on the verdict.
  void conclude(bool admits_anyone);

  auto fields() { return std::tie(grid_is_shared, communicators, families); }
};

struct Failure {
  Error error = Error::none;
  RankList left;
  RankList came;
  RankList culprits;
};

// A mismatch or a missed deadline, if the verdict shows one.
std::optional<Failure> failure_in(const Progress& verdict, const RankList& members);

}  // namespace gridcast::engine
