// The checkpoints that lie in some folders, as an operator or a reader sees them. Nothing here
// changes those folders, so they may be of a live run. It may block, and throws std::runtime_error.
#pragma once

#include <map>

#include "storage/checkpoint_folder.hpp"
#include "storage/kept_checkpoints.hpp"

namespace gridcast::storage {

struct FoundCheckpoint {
  enum class Kind : std::uint8_t { newest, kept, archived, copied };
  struct Place {
    std::filesystem::path folder;
    std::set<std::uint64_t> ranks = {};

    bool operator==(const Place&) const = default;
  };
  struct File {
    std::filesystem::path path;
    std::optional<OpenStoredFile> open;
    std::string flaw;
  };

  CheckpointDescription description;
  std::set<Kind> kinds;
  bool is_held = false;
  bool is_requested = false;  // Some disk is asked to go back to it.
  // It is a copy that lies in another run's folder or archive, so only its name chooses it.
  bool is_stray = false;
  std::vector<std::string> unread;  // Why some of its folders cannot be listed.
  std::vector<Place> places;
  std::uintmax_t bytes = 0;  // Of one file for each rank.

  std::string name() const { return CheckpointFolder::folder_of(description.checkpoint); }
  std::vector<std::uint64_t> missing_ranks() const;
  std::vector<std::filesystem::path> files_of(std::uint64_t rank) const;
  std::vector<File> open_files_of(std::uint64_t rank) const;  // A body is checked as it is read.
  // Calls `use` with those in turn, until it throws no plain std::runtime_error. What it throws for
  // a file that it writes must be a std::system_error.
  void use_part_among(std::span<const File> files, std::uint64_t rank,
                      const std::function<void(const OpenStoredFile&)>& use) const;
};

// Each folder may be a run's disk, an archive, a folder within those, or a copy of one checkpoint.
// A run's newest comes first. `flaws` gets a line for each record or description that is not whole.
std::vector<FoundCheckpoint> find_checkpoints(const std::vector<std::filesystem::path>& folders,
                                              std::vector<std::string>* flaws = nullptr);
// The one that has this name, or with none the newest. Throws std::invalid_argument if there is no
// such checkpoint, if several runs have one, or if a newer one may lie behind a flaw.
FoundCheckpoint choose_checkpoint(const std::vector<std::filesystem::path>& folders,
                                  std::string_view name = {});

struct CheckpointRemoved : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// It has all the files open, so a live run may go on to remove them.
class OpenCheckpoint {
 public:
  // The run may replace its newest before that is open. This then takes the next, or throws
  // CheckpointRemoved.
  OpenCheckpoint(const std::vector<std::filesystem::path>& folders, FoundCheckpoint found,
                 bool may_take_next);

  const FoundCheckpoint& found() const { return found_; }
  // A line for each file that is not as it was written.
  std::vector<std::string> flaws() const;
  void use_part(std::uint64_t rank, const std::function<void(const OpenStoredFile&)>& use) const;
  // Checks and copies each part that is here, as a part of `as`. All is synced on return.
  void copy_parts(const OpenFolder& files, const OpenFolder::Name& folder,
                  const CheckpointDescription& as) const;
  // Into a folder that is missing, empty, or has other parts of this checkpoint. Returns the ranks
  // that it then lacks.
  std::vector<std::uint64_t> copy_out(const std::filesystem::path& folder) const;

 private:
  bool open_files();

  FoundCheckpoint found_;
  std::map<std::uint64_t, std::vector<FoundCheckpoint::File>> files_;  // By rank.
};

// No run removes a checkpoint that is held. This does nothing to a folder that none would remove.
void hold_checkpoint(const std::filesystem::path& folder);
bool release_checkpoint(const FoundCheckpoint& checkpoint);  // Returns whether it was held.

}  // namespace gridcast::storage
