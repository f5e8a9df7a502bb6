// Where a spare's record of results lies (engine/heard_results.hpp).
//
// A spare could hold all of it in memory, but not once its program has states and buffers too. So
// the results beyond the first `in_memory` bytes move to nameless files, which are mapped in their
// place. The kernel writes those to disk only if they last long, or if it needs the memory.
#pragma once

#include <atomic>
#include <filesystem>

#include "config/log.hpp"
#include "fabric/payload.hpp"
#include "os/worker.hpp"

namespace gridcast::runtime {

// For whichever thread drives the node. Any thread may let go of its payloads.
class RecordShelf {
 public:
  static constexpr std::size_t kInMemory = 800'000'000;

  // `TMPDIR`, or else /var/tmp, since /tmp is often memory itself.
  static std::filesystem::path usual_folder();

  RecordShelf(config::Log log, std::filesystem::path folder, std::size_t in_memory = kInMemory);

  fabric::Payload allocate(std::size_t size);
  // For what allocate() gave, once it is filled. If it cannot be moved, it stays in memory.
  void shelve(const fabric::Payload& bytes);
  bool idle() { return worker_.idle(); }

 private:
  struct Mapping;

  void move_to_file(const std::weak_ptr<const Mapping>& mapping) const;
  void warn_once(const std::system_error& error);

  config::Log log_;
  std::filesystem::path folder_;
  std::size_t most_in_memory_;
  std::shared_ptr<std::atomic<std::size_t>> in_memory_ =
      std::make_shared<std::atomic<std::size_t>>();
  std::atomic<bool> has_warned_ = false;
  os::Worker worker_{"gridcast-record"};
};

}  // namespace gridcast::runtime
