// One rank's last two checkpoints. A kill or a power cut at any moment leaves both files whole.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>

#include "tile.hpp"

namespace ocean {

std::uint64_t digest(std::span<const std::byte> bytes);

class Checkpoints {
 public:
  static constexpr int kInterval = 25;  // Steps.
  static constexpr int kLargestTile = 512;

  Checkpoints(std::filesystem::path folder, int rank, Basin basin, int tile_size);

  // `step` is a multiple of kInterval. It replaces the checkpoint before the last.
  void save(int step, std::span<const Cell> cells) const;
  struct Survey {
    // That can be loaded, each once, with 0 for a file that is missing or damaged.
    std::array<int, 2> steps{};
    std::string objection = {};  // What a run up to `last_step` would destroy and not make again.
  };
  Survey survey(int last_step) const;
  std::vector<Cell> load(int step) const;

 private:
  struct Header {
    std::array<int, 3> shape{};  // The basin's rows and columns, and a tile's side.
    int step = 0;
    std::uint64_t digest = 0;
  };
  struct Contents {
    Header header = {};
    std::vector<Cell> cells = {};
    int rank = 0;
    int error = 0;  // The errno of a file that exists, and cannot be read.
  };

  std::filesystem::path file(int slot) const;
  // Of any ocean. Empty, with step 0, if the file is missing or damaged.
  Contents read(int slot) const;

  std::filesystem::path folder_;
  int rank_;
  std::array<int, 3> shape_;
};

}  // namespace ocean
