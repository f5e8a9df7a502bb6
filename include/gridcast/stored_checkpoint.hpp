// Reads a checkpoint on disk with no job, as to go on with another number of ranks, or to plot it.
//
//   const gridcast::StoredCheckpoint old("/archive/sea");
//   old.read(7, {{"step", step}, {"height", height}});
//
// Nothing here is a collective. What is asked wrongly throws std::invalid_argument, and a file that
// is missing or damaged std::runtime_error.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "gridcast/state.hpp"
#include "gridcast/types.hpp"

namespace gridcast {

class GRIDCAST_API StoredCheckpoint {
 public:
  struct Part {
    std::string name;
    std::size_t bytes = 0;
    // As docs/checkpoint-format.md spells them, or empty if the program's language did not know.
    std::string type;
    std::string shape;
  };

  // A folder is a run's checkpoint folder, an archive, or that of one checkpoint. `name` is as
  // `gridcast checkpoints` shows it, and without one this takes the newest. A run that is live may
  // remove that at any time, so read a kept one, or a copy.
  explicit StoredCheckpoint(const std::string& folder, const std::string& name = {});
  static StoredCheckpoint among(const std::vector<std::string>& folders,
                                const std::string& name = {});

  std::string name() const;
  int ranks() const;
  std::vector<Part> parts(Rank rank) const;
  std::size_t bytes_of(Rank rank, const std::string& part) const;
  // Fills any of that rank's parts, in any order. Sizes, types and shapes are compared as in a
  // restore, and the file's checksum too. A failure writes nothing.
  void read(Rank rank, const RankState& into) const;

 private:
  struct Found;
  StoredCheckpoint() = default;

  std::shared_ptr<const Found> found_;
};

}  // namespace gridcast
