// A history, arranged by collective.
#pragma once

#include <map>
#include <set>

#include "history/line.hpp"

namespace gridcast::history {

// In the order of the design's list of promises, from 1.
enum class Promise : std::uint8_t {
  one_outcome = 1,
  nothing_partial,
  exactly_once,
  same_bits,
  order,
  no_silent_shrinking,
  one_map,
  no_hangs,
  batches,
  spares,
  messages,
};

struct Breach {
  Promise promise{};
  std::string what;

  std::string describe() const;  // "promise 5 (order): ..."
};

// Ranks are the communicator's own from here on, unless they are called world ranks.
struct HistoryOutcome {
  std::string error;
  Ranks members;
  Ranks left;
  Ranks came;
  Ranks culprits;
  std::string reason;

  bool operator==(const HistoryOutcome&) const = default;
};

struct HistoryCall {
  std::string name;
  std::string arguments;
  std::optional<int> root;
  bool has_deadline = false;
  std::string flaw;  // If the call is wrong by itself: a word that the reason must hold.

  auto operator<=>(const HistoryCall&) const = default;
};

struct Caller {
  int rank = 0;
  const HistoryCall* call = nullptr;
  std::uint64_t at = 0;     // 0 without a common clock.
  std::uint64_t since = 0;  // The number at which its life opened the communicator.
};

// A batch's calls on one other communicator. Their callers have the batch's ranks.
struct InnerCalls {
  Ranks roster;
  std::map<std::uint64_t, std::vector<Caller>> callers;  // By place.
  std::set<HistoryCall> calls;
  std::set<Ranks> members_of_results;
  std::map<std::pair<std::uint64_t, std::string>, std::string> bits_by_place_and_inputs;
};

struct HistoryCollective {
  std::set<HistoryCall> calls;
  std::vector<Caller> callers;
  std::optional<HistoryOutcome> outcome;  // The first that anyone reported.
  std::uint64_t first_returned_at = UINT64_MAX;
  std::string bits;
  std::set<int> told;  // The ranks that have had the outcome.
  // Of a batch. `callers` has its first calls, and this has those at each later place.
  std::map<std::uint64_t, std::vector<Caller>> later_callers;
  std::map<std::pair<std::uint64_t, std::string>, std::string> bits_by_place_and_inputs;
  std::map<std::string, InnerCalls, std::less<>> inner;
  std::set<int> told_inside;  // The ranks that had its failure before they ended it.
};

// Where a rank was told that a communicator stands.
struct Start {
  std::uint64_t next = 0;
  std::uint64_t successes = 0;
  Ranks members;

  auto operator<=>(const Start&) const = default;
};

struct HistoryCommunicator {
  Ranks roster;
  std::set<Start> starts;
  std::map<std::uint64_t, HistoryCollective> collectives;
};

struct WorldLife {
  std::uint64_t next = 0;  // The number at which it opened the world.
  std::string life;
  std::string after;  // The life from which it came by rejoin(), if any.
};

struct Record {
  std::map<std::string, HistoryCommunicator, std::less<>> communicators;
  // By process, which without spares is the world rank: how many faults might each have put it out
  // of the map.
  std::map<int, int> excuses;
  std::map<int, int> deaths;  // Of those. They explain nothing that a running process is told.
  std::set<int> lost;
  bool has_spares = false;
  std::optional<std::size_t> spare_processes;
  // By world rank, and by the number at which it opened the world: the process that held the rank.
  std::map<int, std::map<std::uint64_t, int>> holders;
  std::map<int, std::vector<WorldLife>> arrivals;  // By world rank.
  bool has_launcher = false;
};

// The checks that need every rank's lines.
std::vector<Breach> check_collectives(const Record& record);

}  // namespace gridcast::history
