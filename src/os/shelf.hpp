// Memory for bytes that are written once and seldom read, such as a replay's record.
//
// What is filled beyond the first `in_memory` bytes moves to nameless files, which are mapped in
// its place. The kernel writes those to disk only if they last long, or if it needs the memory. A
// thread of the shelf's own does that, and also touches fresh pages first, which can take 3 ms a
// megabyte.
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

  // `TMPDIR`, or else /var/tmp, since /tmp is often memory itself.
  static std::filesystem::path usual_folder();

  explicit Shelf(std::size_t in_memory, Warn warn = {},
                 std::filesystem::path folder = usual_folder())
      : most_in_memory_(in_memory), warn_(std::move(warn)), folder_(std::move(folder)) {}

  // Each takes whole pages. Throws std::bad_alloc.
  Bytes allocate(std::size_t size);
  // For what allocate() gave, once it is filled. From then on, only copy_out() may read it.
  void shelve(const Bytes& bytes);
  // Returns false if a file has given back other bytes than it was given.
  [[nodiscard]] static bool copy_out(const Bytes& bytes, std::size_t offset,
                                     std::span<std::byte> to);
  // If so, it will never lie in a file, and may be read in place after all.
  static bool stays_in_memory(const Bytes& bytes);
  bool idle() { return worker_.idle(); }

 private:
  void post(std::function<void()> task);
  void move_to_file(const std::weak_ptr<std::byte[]>& bytes);

  std::size_t most_in_memory_;
  Warn warn_;
  std::filesystem::path folder_;
  std::shared_ptr<std::atomic<std::size_t>> in_memory_ =
      std::make_shared<std::atomic<std::size_t>>();
  Worker worker_{"gridcast-shelf"};
};

}  // namespace gridcast::os
