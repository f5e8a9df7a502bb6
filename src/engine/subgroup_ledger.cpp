#include "engine/subgroup_ledger.hpp"

namespace gridcast::engine {

bool SubgroupLedger::note_call(CommunicatorId id, Slot slot) {
  return called_.emplace(id, slot).second;
}

std::optional<Failure> SubgroupLedger::failure_of(CommunicatorId id) const {
  const auto kept = failures_.find(id);
  return kept == failures_.end() ? std::nullopt : std::optional(kept->second);
}

bool SubgroupLedger::is_spent(CommunicatorId id) const {
  const auto called = called_.lower_bound({id, 0});
  return (called != called_.end() && called->first == id) || failures_.contains(id) ||
         admitted_to_.contains(id);
}

}  // namespace gridcast::engine
