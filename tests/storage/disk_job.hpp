// Simulated jobs whose checkpoints go to real folders. The library's calls of fsync() come here.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "sim/simulation.hpp"

namespace gridcast {

// By relative path: a file's contents, or nothing for a folder.
using Tree = std::map<std::filesystem::path, std::optional<std::string>>;

// Is called, on any thread, in place of fsync() of something in a job's folder. Returns an errno.
using SyncHook = std::function<int(const std::filesystem::path&, int descriptor)>;

// A state whose every element says which rank saved it, and when.
struct Marked {
  Marked(Rank rank, int mark) : cells(20 + rank, 1000 * mark + rank) {}
  RankState state() { return {{"cells", cells}}; }
  std::vector<int> cells;
};

void wait_for_disk(const Communicator& world);  // Until this rank's has done all its tasks.

// Each row is a machine, with a disk of its own unless they share one.
class DiskJob {
 public:
  explicit DiskJob(const Tree& tree = {});
  DiskJob(const DiskJob&) = delete;
  DiskJob& operator=(const DiskJob&) = delete;
  ~DiskJob();

  std::filesystem::path disk(int machine) const { return root / std::to_string(machine); }
  Tree tree() const;
  // The only file or folder there whose name begins and ends so.
  std::filesystem::path find(int machine, std::string_view begins,
                             std::string_view ends = "") const;
  void on_sync(SyncHook hook);

  sim::Setup setup() const;
  Communicator join(sim::Process& process) const;
  void run(const std::function<void(Communicator&)>& program) const;
  // A job that restores if it can, and then saves and flushes this mark.
  void save(int mark) const;
  // What a new job restores: "mark 7", "no_checkpoint", a refusal's reason, or "mixed".
  std::string restored() const;

  const std::filesystem::path root;
  Shape shape{3, 2};
  std::vector<int> disk_of_row = {0, 1, 2};
  checkpoint::CheckpointSettings settings;
};

}  // namespace gridcast
