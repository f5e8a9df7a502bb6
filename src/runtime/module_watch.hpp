// Finds what this process has loaded, for its job's ledger (membership/module_ledger.hpp).
#pragma once

#include <set>
#include <vector>

#include "grid/loaded_module.hpp"

namespace gridcast::runtime {

struct NotedModule;

class ModuleWatch {
 public:
  ModuleWatch() { look(); }

  // Gives each name once. It is cheap if nothing has been loaded. What it has no memory for comes
  // the next time.
  std::vector<LoadedModule> take_news() noexcept;

 private:
  void look();

  std::uint64_t libraries_seen_ = 0;
  const NotedModule* latest_seen_ = nullptr;
  std::set<std::string> names_;
  std::vector<LoadedModule> news_;
};

}  // namespace gridcast::runtime
