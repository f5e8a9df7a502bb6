// What earlier versions of the ocean saved. Their seas had no mainland, and keep their own coast.
//
//   version 1  files of the ocean's own, FOLDER/tile-RANK.0 and .1, which are only read
//   version 2  the library's checkpoints, without the part `basin`
#pragma once

#include "options.hpp"
#include "tile.hpp"

namespace ocean {

// A collective, for a first start. It loads the newest step of version 1 that all ranks hold, if
// there is one. If to go on from there would pass over saved work, it names the files and ends the
// job with 2.
void load_version_1(gridcast::Communicator& world, const Tiling& tiling, const Options& options,
                    State& state);

// A collective. If `end` is a restore that was refused for a checkpoint of version 2 and of this
// tiling, this saves that as one of today's. It returns whether to restore again, and otherwise
// leaves the reason in `end`.
bool converts_version_2(gridcast::Communicator& world, const Tiling& tiling, State& state,
                        gridcast::Outcome& end);

}  // namespace ocean
