// How a job that keeps checkpoints stops every rank from running ahead of one that lost its state.
//
// Its time is divided into *eras*, from 0. Each decision by which a rank loses its holder, or gains
// one, begins the next, unless it holds the world (replay.hpp). So does one that a rank has asked
// for. There is no new message between nodes: a verdict carries the present era,
// so that newcomers learn it. Between a node and its ranks (commands.hpp):
//
//   NewEra               the node tells its ranks, before any call fails because of it
//   CollectiveArgs::era  the era of the rank's last successful restore. The steps of a restore
//                        bear the era in which it began.
//
// Invariants, which tests/model/checkpoints.pml checks:
//
// 1. A node begins only calls that bear the present era. The decision that ends an era first lets
//    succeed what may have succeeded elsewhere, and then all its other calls fail with
//    `restore_needed`, on every communicator, whether they are open or are made later.
// 2. So the first thing to succeed in a later era is a restore, in which every rank takes part.
// 3. Ranks make different numbers of failing calls. So each era has its own range of numbers, at
//    whose start every communicator goes on. Only the era decides whether a call is stale.
#pragma once

#include "gridcast/types.hpp"

namespace gridcast::engine {

using Era = std::uint32_t;

// A power of ten, so that a number in a message shows its era.
constexpr Sequence first_number_of(Era era) { return era * Sequence{1'000'000'000'000}; }

}  // namespace gridcast::engine
