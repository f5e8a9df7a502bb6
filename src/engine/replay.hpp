// How a job stands still while a newcomer redoes a dead rank's timesteps alone.
//
// Once a rank has declared a timestep replayable, a decision that gives lost ranks to spares need
// not end the era (era.hpp). It *holds* the world: the open call keeps its number, and will begin
// again from its first byte. Each such decision begins a *replay*. They are numbered from 1 in each
// era. Between a node and its ranks (commands.hpp):
//
//   declares_replay  a call that says so opens the side communicator, until the era ends
//   DigestKeepers    who keeps whose digests of the calls that are `recorded` (digest_keeping.hpp)
//   TakeoverNews     the world is held. It comes before any side call fails because of that.
//   is_recall        a newcomer's call of a number that is over, which its node answers alone
//   Withdraw         a rank takes back its open call, as it does the step of a save
//   frees_world      the side call whose success ends the replay
//   is_redo          a side call that takes its old place in the world's open batch
//   Redone           the rank's own calls of that batch may begin
//   Ahead            a rank is ahead of the newcomer, or is in step with it again
//   GoBack           a rank asks for the era's end, since the replay cannot be proved right
//   HoldEnded        the node has been left out meanwhile
//
// While the world is held, every communicator but the side stands still. When it is freed, each
// open call has its whole deadline again.
//
// The newcomer has then only reached the first open call. A survivor with a request or a batch open
// may have computed beyond that, and so *leads* until a blocking call of the world has succeeded.
// Meanwhile its node's deadlines and `rank-timeout` stand still. The newcomer's own deadlines run,
// so a survivor that is late is found once the newcomer has come to that call.
//
// An open batch begins again at the place after its last fence (comm_state_replay.cpp).
//
// The side communicator has the world's ranks, and only the library calls on it. Its calls bear the
// era and the replay. Those of an earlier replay fail with `membership_changed`.
//
// tests/model/replay.pml checks the whole protocol, and replayed_batch.pml that of batches.
#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "engine/era.hpp"

namespace gridcast::engine {

using ReplayNumber = std::uint32_t;  // 0 until the era's first takeover.

constexpr Sequence first_side_number_of(ReplayNumber replay) { return first_number_of(replay); }

// So that one which hangs cannot keep the others' clocks stopped for ever.
constexpr Duration longest_wait_for_a_newcomer(Duration checkpoint_age, Duration least = {}) {
  return std::max<Duration>(least, std::chrono::minutes(10)) + 2 * checkpoint_age;
}

}  // namespace gridcast::engine
