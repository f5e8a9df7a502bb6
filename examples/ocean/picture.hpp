// The sea surface as a PNG: crests light, troughs dark, lit from the north-west.
#pragma once

#include <filesystem>

#include "tile.hpp"

namespace ocean {

// `cells` covers the basin, row by row.
void draw(const Tiling& tiling, const Basin& basin, std::span<const Cell> cells,
          const std::filesystem::path& file);

}  // namespace ocean
