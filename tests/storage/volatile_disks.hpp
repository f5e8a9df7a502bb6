// Follows what a job has synced, and so what a power cut would leave. It assumes no more than
// POSIX does: a file's fsync() keeps its contents, and a folder's keeps the names in it.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <mutex>
#include <random>

#include "disk_job.hpp"
#include "os/descriptor.hpp"

namespace gridcast {

class VolatileDisks {
 public:
  // What is there already counts as synced. An fsync() for which `is_lost` holds does nothing.
  using Planted = std::function<bool(const std::filesystem::path&)>;
  explicit VolatileDisks(DiskJob& job, Planted is_lost = {});

  // The job has been told that this mark is on disk.
  void note_confirmed(int mark);
  // What a cut might have left, just before each fsync() and after each confirmation. With each
  // comes the newest mark that was confirmed by then.
  std::map<Tree, int> cuts() const;
  // Those that left the same count once above, and how many do depends on the threads.
  int cuts_made() const { return cuts_made_; }

 private:
  using Names = std::map<std::string, std::pair<ino_t, bool /*is_folder*/>>;

  Names names_now(const std::filesystem::path& folder);
  void sync(const std::filesystem::path& path);
  void cut();
  void add_survivors(Tree& tree, const std::filesystem::path& folder, ino_t inode, bool by_chance);

  const std::filesystem::path root_;
  ino_t root_inode_ = 0;
  mutable std::mutex mutex_;
  std::map<ino_t, os::Descriptor> held_;  // So that no number is used twice.
  std::map<ino_t, Names> folders_;
  std::map<ino_t, std::string> files_;
  int confirmed_ = 0;
  std::map<Tree, int> cuts_;
  std::atomic<int> cuts_made_ = 0;
  std::mt19937 random_{1};
};

}  // namespace gridcast
