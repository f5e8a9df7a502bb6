// Finds what this process has loaded, for its node's ledger (membership/code_ledger.hpp):
// libraries, Python's modules, and the first checkpoint that it has opened as a run's newest. The
// session's lock guards it, but for hear().
#pragma once

#include <atomic>
#include <map>

#include "config/settings.hpp"
#include "engine/commands.hpp"
#include "os/noted_loads.hpp"

namespace gridcast::runtime {

class CodeWatch {
 public:
  explicit CodeWatch(const config::Settings& settings);

  // What the node must be told before any other command. With no memory, that waits for the next.
  std::vector<LoadedFile> take_news() noexcept;

  // A meeting passes the node by. So after any news there is none until the node has ended a call.
  void note_posted(const engine::CollectiveArgs& call);
  void hear(const engine::Notice& notice);
  bool has_node_judged() const { return call_to_end_.load(std::memory_order_relaxed) == 0; }

 private:
  bool has_new_libraries() const;
  void look();
  void add_code(const os::NotedLoad& load);
  void add_checkpoint(const os::NotedLoad& load);
  void add(const os::NotedLoad& load, std::string complaint);

  const bool compares_code_;
  std::vector<std::string> own_folders_;
  const os::NotedLoad* latest_seen_ = nullptr;
  std::uint64_t libraries_seen_ = 0;
  std::map<std::string, std::uint64_t> digests_;
  std::map<std::string, std::string> places_;  // Of libraries, by the paths that opened them.
  std::vector<LoadedFile> news_;
  std::atomic<bool> is_founder_ = false;
  std::atomic<std::uint64_t> call_to_end_ = 0;
};

}  // namespace gridcast::runtime
