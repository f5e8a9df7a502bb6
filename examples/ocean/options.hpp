// The command line, which main.cpp explains.
#pragma once

#include <chrono>
#include <filesystem>
#include <span>

#include "tiling.hpp"

namespace ocean {

struct Options {
  struct OldRun {
    std::filesystem::path folder;
    Size tiles;
  };

  std::optional<OldRun> from;
  std::filesystem::path folder;
  int steps = 400;
  std::optional<Size> basin;
  int tile = 96;  // Cells along a side, unless the basin is given.
  std::chrono::seconds wait{30};

  Size basin_for(Size tiles) const {
    return basin.value_or(Size{tiles.rows * tile, tiles.columns * tile});
  }
};

// Throws std::invalid_argument.
Options parse(std::span<char*> words);

}  // namespace ocean
