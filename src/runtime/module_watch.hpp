// Finds what this process has loaded, for its job's ledger (membership/module_ledger.hpp).
#pragma once

#include <map>
#include <vector>

#include "grid/loaded_module.hpp"

namespace gridcast::runtime {

struct NotedModule;

class ModuleWatch {
 public:
  ModuleWatch() { look(); }

  // Gives each name once, and again if a module is reloaded with a change. It is cheap if nothing
  // has been loaded. What it has no memory for comes the next time.
  std::vector<LoadedModule> take_news() noexcept;

 private:
  void look();

  std::uint64_t libraries_seen_ = 0;
  const NotedModule* latest_seen_ = nullptr;
  std::map<std::string, std::uint64_t> digests_;
  std::vector<LoadedModule> news_;
};

}  // namespace gridcast::runtime
