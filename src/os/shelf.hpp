// Memory for bytes that are written once and seldom read, such as a replay's record.
//
// What is filled beyond the first `in_memory` bytes moves to nameless files. The kernel writes
// those to disk only if they last long, or if it needs the memory. They are never mapped, since a
// read error would then be a signal. A thread of the shelf's own writes them, and also touches
// fresh pages first, which can take 3 ms a megabyte.
//
// Under `ulimit -v` or `-d`, it leaves seven eighths of the limit to the program.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <span>

#include "os/worker.hpp"

namespace gridcast::os {

// For one thread at a time. Any thread may let go of its bytes.
class Shelf {
 public:
  using Bytes = std::shared_ptr<std::byte[]>;
  // It is called on the shelf's thread, for the first bytes that stay in memory for lack of a file.
  using Warn = std::function<void(const std::string& why)>;
  // Of the bytes that are shelved, and still held.
  struct Counts {
    std::atomic<std::size_t> in_memory = 0;
    std::atomic<std::size_t> for_files = 0;
    std::atomic<std::size_t> in_files = 0;  // Of those.
  };

  // `TMPDIR`, or else /var/tmp, since /tmp is often memory itself.
  static std::filesystem::path usual_folder();

  explicit Shelf(std::size_t in_memory, Warn warn = {},
                 std::filesystem::path folder = usual_folder());

  // Each takes whole pages. Throws std::bad_alloc.
  Bytes allocate(std::size_t size);
  // For what allocate() gave, once it is filled. From then on, only copy_out() may read it.
  void shelve(const Bytes& bytes);
  // Returns false if a file cannot be read, or gives back other bytes than it was given.
  [[nodiscard]] static bool copy_out(const Bytes& bytes, std::size_t offset,
                                     std::span<std::byte> to);
  // If so, it will never lie in a file, and may be read in place after all.
  static bool stays_in_memory(const Bytes& bytes);
  // How much an owner may hold, of which `memory` bytes may lie in memory. It has `held` so far,
  // shelved or not, and goes on alike. Files count as far as they are written, and for half of the
  // disk's free space while that goes well. The shelf's thread looks, from the first allocate().
  std::size_t room(std::size_t held, std::size_t memory) const;
  bool idle() { return worker_.idle(); }

  struct File;

 private:
  void post(std::function<void()> task);
  void look_at_disk();
  void move_to_file(const std::weak_ptr<std::byte[]>& bytes);

  std::size_t share_of_limit_;
  std::size_t most_in_memory_;
  Warn warn_;
  std::filesystem::path folder_;
  std::shared_ptr<Counts> counts_ = std::make_shared<Counts>();
  std::atomic<bool> is_on_disk_ = false;
  std::atomic<std::size_t> free_on_disk_ = 0;
  std::weak_ptr<File> latest_file_;  // Only the shelf's thread uses it.
  Worker worker_{"gridcast-shelf"};
};

}  // namespace gridcast::os
