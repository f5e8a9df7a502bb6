// Counts the votes for each new map, as the tester sees them cast. A history cannot: idle spares
// vote and write nothing, and no rank hears who had the casting vote.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "grid/casting_votes.hpp"
#include "grid/event.hpp"

namespace gridcast::faults {

class Ballots {
 public:
  // `keeper` is the launcher's, if there is one.
  explicit Ballots(const CastingVotes* keeper = nullptr) : keeper_(keeper) {}

  void observe(NodeId node, const Event& event);
  void note_death(NodeId node);
  // For the event `decided`. `members` are those of the last map, ascending.
  std::optional<std::string> complaint(const Event& decision,
                                       const std::vector<NodeId>& members) const;

 private:
  using Ballot = std::tuple<Epoch, std::uint64_t, std::uint64_t>;  // With its leader and round.

  bool has_casting_vote(NodeId lowest, bool has_lowest) const;

  const CastingVotes* keeper_;
  std::set<NodeId> admitted_;  // In their present incarnation.
  std::set<NodeId> given_up_;  // Isolated, in a process that lives on, and not admitted since.
  std::map<Ballot, std::set<NodeId>> votes_;
};

}  // namespace gridcast::faults
