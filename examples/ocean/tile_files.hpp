// Earlier versions of the ocean kept checkpoints of their own, as FOLDER/tile-RANK.0 and .1. A run
// that has no other checkpoint goes on from those. They are only read.
#pragma once

#include <cstdint>
#include <filesystem>
#include <gridcast/gridcast.hpp>

#include "tile.hpp"

namespace ocean {

std::uint64_t digest(std::span<const std::byte> bytes);

// A collective. Loads the newest step that all ranks hold, and returns it, or 0 if there is none.
// If to go on from there would pass over saved work, it names the files and ends the job with 2.
int load_tile_files(gridcast::Communicator& world, const std::filesystem::path& folder,
                    int last_step, Tile& tile);

}  // namespace ocean
