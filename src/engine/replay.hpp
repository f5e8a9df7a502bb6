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
//   GoBack           a rank asks for the era's end, since the replay cannot be proved right
//   HoldEnded        the node has been left out meanwhile
//
// While the world is held, every communicator but the side stands still. When it is freed, each
// open call has its whole deadline again.
//
// An open batch begins again at the place after its last fence (comm_state_replay.cpp).
//
// The side communicator has the world's ranks, and only the library calls on it. Its calls bear the
// era and the replay. Those of an earlier replay fail with `membership_changed`.
//
// tests/model/replay.pml checks the whole protocol, and replayed_batch.pml that of batches.
#pragma once

#include "engine/era.hpp"

namespace gridcast::engine {

using ReplayNumber = std::uint32_t;  // 0 until the era's first takeover.

constexpr Sequence first_side_number_of(ReplayNumber replay) { return first_number_of(replay); }

}  // namespace gridcast::engine
