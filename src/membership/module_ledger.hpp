// Which version of each module a job runs. Neighbours compare their builds when they meet, but a
// rank may load code at any later time, and its file may have changed by then.
//
// A rank tells its node of what it has loaded before its next call. Every node, an idle spare too,
// passes each new entry on, and sends all entries over a link that comes up. So a newcomer has them
// before the map that admits it. If two versions meet, the one that was loaded first stands.
// But a newcomer never overrules the entries that it found, whatever its clock says.
//
// A reload ends no node, since ranks reload one after another. The latest one says what a rank must
// have that loads the module after it.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "grid/loaded_module.hpp"

namespace gridcast::membership {

class ModuleLedger {
 public:
  // Both return what the neighbours have yet to hear.
  std::vector<LoadedModule> note_own(const LoadedModule& loaded);
  std::vector<LoadedModule> hear(std::span<const LoadedModule> news);

  std::vector<LoadedModule> all() const;
  // The name of a module of which a rank of this node has another version than the job's.
  const std::optional<std::string>& odd_one() const { return odd_one_; }

 private:
  struct Entry {
    LoadedModule standing;
    bool is_loaded_here = false;
    bool is_inherited = false;  // It was here before this node's ranks told of any module.
  };
  std::map<std::string, Entry> entries_;
  std::optional<std::string> odd_one_;
  bool has_own_ = false;
};

}  // namespace gridcast::membership
