// What a seed makes of a program with replayable timesteps. All ranks draw the same.
#pragma once

#include <gridcast/gridcast.hpp>

#include "base/time.hpp"

namespace gridcast::faults {

struct TimestepCall {
  enum class Way : std::uint8_t { blocking, in_place, awaited, polled, left_open };

  Collective collective = Collective::barrier;
  Rank root = 0;
  std::size_t count = 0;  // Of the vector, or of a block.
  bool is_uneven = false;
  bool is_custom = false;
  bool is_named = false;  // Of an exchange.
  Way way = Way::blocking;
  Duration computing_before{};
  Duration computing_beside{};  // It polls meanwhile.
  bool is_fatal = false;        // The doomed rank dies before it, once.
};

// What keeps a timestep from being replayed.
enum class Spoiler : std::uint8_t {
  none,
  undeclared,
  other_communicator,
  batch_with_other_communicator,
  messages,
  crossed_save
};

struct DrawnTimestep {
  std::vector<TimestepCall> calls;
  std::size_t batched_from = SIZE_MAX;  // The calls from this one on are one batch.
  Spoiler spoiler = Spoiler::none;
  Rank undeclared_on = 0;
  Duration computing{};
};

struct ReplayScript {
  // With no `length`, it draws a short one.
  ReplayScript(std::uint64_t seed, int ranks, std::optional<int> length = {},
               bool may_batch = true);

  void add_messages(std::uint64_t seed);  // To some timesteps, or to all.
  // Adds a split, and a timestep that outlasts the deadline in which a rank unwinds and dies.
  void add_teams_and_leads(std::uint64_t seed, int ranks);

  std::vector<DrawnTimestep> timesteps;
  // These three break the declaration, or put a newcomer at another place. None may be replayed.
  std::optional<Rank> rank_with_random_inputs;
  bool calls_after_restore = false;  // Just as its timesteps begin.
  bool changes_state_after_restore = false;
  // Its inputs are all zero, so its digests show neither of the last two.
  std::optional<Rank> rank_of_zeros;
  std::optional<Duration> deadline;
  Duration newcomers_delay{};  // Before its restore. It may be longer than the deadline.
  bool has_team = false;       // It is reopened after each restore, or else split.
  bool seeks_team_late = false;
  std::optional<Rank> left_out;
  std::optional<Rank> doomed;
};

}  // namespace gridcast::faults
