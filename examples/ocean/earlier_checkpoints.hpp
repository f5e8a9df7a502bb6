// What earlier versions of the ocean saved. Their seas had no mainland, and keep their own coast.
//
//   version 1  files of the ocean's own, FOLDER/tile-RANK.0 and .1, which are only read
//   version 2  the library's checkpoints, without the part `basin`
#pragma once

#include "options.hpp"
#include "tile.hpp"

namespace ocean {

// A collective, for after a restore has given `failure`. It restores a checkpoint of version 2 and
// of this tiling, or else returns that failure. After `no_checkpoint` it first loads the newest
// step of version 1 that all ranks hold, if there is one. If to go on from there would pass over
// saved work, it names the files and ends the job with 2.
gridcast::Outcome try_earlier_versions(gridcast::Communicator& world, const Tiling& tiling,
                                       const Options& options, State& state,
                                       const gridcast::Outcome& failure);

}  // namespace ocean
