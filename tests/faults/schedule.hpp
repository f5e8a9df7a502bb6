// A seed stands for a grid, its settings, a program, and faults with the moments that they strike.
#pragma once

#include "trial.hpp"

namespace gridcast::faults {

// From this seed on, collectives are longer, and most faults trouble links in the middle of them.
inline constexpr std::uint64_t kFirstLinkSchedule = 1'000'000'000;
// From this one on, the same befalls a program of many communicators and subgroups, on a grid that
// is worn from the start. Its nodes share no plans and merge their wake-ups, as real ones do.
inline constexpr std::uint64_t kFirstCommunicatorSchedule = 2'000'000'000;
// From this one on, a few nodes or links fail again and again, and the rest must go on meanwhile.
inline constexpr std::uint64_t kFirstRecurringSchedule = 3'000'000'000;
// From this one on, emulation is off, and a port slows down in the middle of a busy job.
inline constexpr std::uint64_t kFirstPortSchedule = 5'000'000'000;
// For a thousand million from this one, hundreds of links slow down or are cut, and then heal.
inline constexpr std::uint64_t kFirstBlightSchedule = 6'000'000'000;
// For a thousand million from this one, most calls are exchanges and all-to-alls. The seeds take
// turns at the faults and the programs of the first three kinds.
inline constexpr std::uint64_t kFirstExchangeSchedule = 7'000'000'000;
// For as many from this one, the job has spares, and must give the bits of a run without faults.
inline constexpr std::uint64_t kFirstSpareSchedule = 8'000'000'000;
// From this one on, exactly half of the nodes restart.
inline constexpr std::uint64_t kFirstHalfSchedule = 9'000'000'000;
// From this one, the lowest node is always among them, and its launcher lives on.
inline constexpr std::uint64_t kFirstLowerHalfSchedule = 9'900'000'000;
// For a thousand million from this one, most calls are in batches. The seeds take turns at the
// faults and the programs of the first three kinds and of those with spares.
inline constexpr std::uint64_t kFirstBatchSchedule = 12'000'000'000;
// For as many from this one, the program's timesteps are replayable (replay_trial.hpp).
inline constexpr std::uint64_t kFirstReplaySchedule = 13'000'000'000;
// The second half of those have a split too, and survivors that get ahead under a deadline.
inline constexpr std::uint64_t kFirstTeamSchedule = 13'500'000'000;
// For as many from this one, ranks trade messages too. The seeds take turns at the first three
// kinds, those with spares, with batches, and with replayable timesteps.
inline constexpr std::uint64_t kFirstMessageSchedule = 14'000'000'000;

// Planning is free unless it has a `planning_step` (see sim::Setup).
Verdict run_schedule(std::uint64_t seed, std::ostream* story = nullptr,
                     Duration planning_step = {});

}  // namespace gridcast::faults
