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
  // In place of a file's step.
  static constexpr int kMissing = 0;
  static constexpr int kDamaged = -1;

  Checkpoints(std::filesystem::path folder, int rank, Basin basin, int tile_size);

  // `step` is a multiple of kInterval. It replaces the checkpoint before the last, and throws if it
  // finds a later one there, or one that is not its own.
  void save(int step, std::span<const Cell> cells) const;
  struct Survey {
    // By file: the steps that can be loaded, each once, or else kMissing or kDamaged.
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
  // Of any ocean. It has no cells if its step is kMissing or kDamaged.
  Contents read(int slot) const;
  // Why a run up to `last_step` may not replace this file. Empty if it may.
  std::string objection_to(int slot, const Contents& contents, int last_step) const;

  std::filesystem::path folder_;
  int rank_;
  std::array<int, 3> shape_;
};

struct StartingPoint {
  int step = 0;  // The newest that all ranks hold, or 0.
  std::string lacking =
      {};  // If starting there would lose saved work: the parts that are not whole.
};

// `steps` holds every rank's Survey::steps, in rank order.
StartingPoint starting_point(std::span<const int> steps);

}  // namespace ocean
