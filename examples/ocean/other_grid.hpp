// Going on with another number of ranks. Each reads the old tiles that overlap its own.
#pragma once

#include "options.hpp"
#include "tile.hpp"

namespace ocean {

// For a first start: makes the state from the checkpoint of --from, or from an earlier version's
// files, or else leaves it as it is. If those do not fit, it ends the job with 2.
void take_up_files(gridcast::Communicator& world, const Tiling& tiling, const Options& options,
                   State& state);

}  // namespace ocean
