// Finds what this process has loaded, for its job's ledger (membership/module_ledger.hpp).
#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "engine/commands.hpp"
#include "grid/loaded_module.hpp"

namespace gridcast::runtime {

struct NotedModule;

class ModuleWatch {
 public:
  ModuleWatch() { look(); }

  // Gives each name once, and again if a module is reloaded with a change. It is cheap if nothing
  // has been loaded. What it has no memory for comes the next time.
  std::vector<LoadedModule> take_news() noexcept;
  // Gives the call the code of the last news.
  void stamp(engine::CollectiveArgs& call) noexcept;

  // A meeting bypasses the node, and so its ledger. It must wait until the node has judged the
  // news, and holds only among ranks with the same reloads.
  void on_finished(const engine::Finished& finished);  // On any thread.
  bool needs_node(const engine::CollectiveArgs& call) const {
    return call_to_judge_ != 0 && call.collective != Collective::barrier;
  }
  std::uint64_t digest_of_reloads() const;

 private:
  void look();

  std::uint64_t libraries_seen_ = 0;
  const NotedModule* latest_seen_ = nullptr;
  std::map<std::string, std::uint64_t> digests_;
  std::vector<LoadedModule> news_;
  LoadedCode code_;
  std::atomic<std::uint64_t> call_to_judge_ = 0;  // A hash of it, or 0 once it has succeeded.
};

}  // namespace gridcast::runtime
