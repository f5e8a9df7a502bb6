// Which version of each module a job runs. Neighbours compare their builds when they meet, but a
// rank may load code at any later time, and its file may have changed by then.
//
// A rank tells its node of what it has loaded before its next call. Every node, an idle spare too,
// passes each new entry on, and sends all entries over a link that comes up. So a newcomer has them
// before the map that admits it. Of two first loads the earlier stands, and of reloads the latest.
// But a newcomer never overrules the entries that it found, whatever its clock says.
//
// Ranks load one after another. So a rank is judged only once all members have made its call, by
// when their news has arrived, and before that call can commit. A barrier judges nobody.
//
// 1. A first load must be of the version that stands, or of one that another rank has reloaded
// since.
// 2. If the call combines the members' data, and one brings a reload to it, all that have the
// module
//    must have that version. Other communicators may still be at work with the old one.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "grid/loaded_module.hpp"
#include "grid/rank_table.hpp"
#include "membership/messages.hpp"

namespace gridcast::membership {

class ModuleLedger {
 public:
  // These return what the neighbours have yet to hear.
  std::vector<LoadedModule> note_own(Slot slot, const LoadedModule& loaded);
  ModuleNews hear(const ModuleNews& news);
  // A rank brings its reloads to every call, but only a change need be passed on.
  bool is_news(const ReloadInCall& own) const;

  // The two rules above, for a call that the rank in `slot` has made with `code`.
  void judge_first_loads(Slot slot, const LoadedCode& code);
  void judge_against_reloads(Slot slot, const LoadedCode& code, Epoch epoch,
                             std::uint64_t communicator);

  std::vector<LoadedModule> all() const;
  // The name of a module of which a rank of this node has another version than the job's.
  const std::optional<std::string>& odd_one() const { return odd_one_; }

 private:
  struct Entry {
    LoadedModule standing;
    bool is_loaded_here = false;
    bool is_inherited = false;  // It was here before this node's ranks told of any module.
  };

  bool takes(const LoadedModule& heard);
  bool takes(const ReloadInCall& heard);
  void clear_suspects(const LoadedModule& loaded);
  const LoadedModule* version_in(Slot slot, const LoadedCode& code, const std::string& name) const;

  std::map<std::string, Entry> entries_;
  std::map<std::pair<Slot, std::string>, LoadedModule> first_loads_;
  std::vector<std::pair<Slot, LoadedModule>> suspects_;  // First loads that break rule 1 so far.
  // By communicator and name. They last for one map, since the next may lack those who brought
  // them.
  std::map<std::uint64_t, std::map<std::string, ReloadInCall>> in_calls_;
  Epoch epoch_of_calls_{};
  std::optional<std::string> odd_one_;
  bool has_own_ = false;
};

}  // namespace gridcast::membership
