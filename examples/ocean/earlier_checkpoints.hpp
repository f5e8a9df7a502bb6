// What earlier versions of the ocean saved. Their seas had no mainland, and keep their own coast.
//
//   version 1  files of the ocean's own, FOLDER/tile-RANK.0 and .1, which are only read
//   version 2  the library's checkpoints, without the part `basin`
#pragma once

#include "options.hpp"
#include "tile.hpp"

namespace ocean {

// A collective. Loads the newest step that all ranks hold, if there is one. If to go on from there
// would pass over saved work, it names the files and ends the job with 2.
void load_version_1(gridcast::Communicator& world, const Tiling& tiling, const Options& options,
                    State& state);

// A collective, for after a restore has given `refusal`. It returns that unless the checkpoint
// is of version 2, and of this tiling.
gridcast::Outcome restore_version_2(gridcast::Communicator& world, const Tiling& tiling,
                                    State& state, const gridcast::Outcome& refusal);

}  // namespace ocean
