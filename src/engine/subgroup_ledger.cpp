#include "engine/subgroup_ledger.hpp"

#include <algorithm>

namespace gridcast::engine {

bool SubgroupLedger::note_call(CommunicatorId id, Slot slot) {
  std::vector<CommunicatorId>& called = called_[slot];
  const auto place = std::ranges::lower_bound(called, id);
  if (place != called.end() && *place == id) return false;
  called.insert(place, id);
  return true;
}

std::optional<Failure> SubgroupLedger::failure_of(CommunicatorId id) const {
  const auto kept = failures_.find(id);
  return kept == failures_.end() ? std::nullopt : std::optional(kept->second);
}

std::optional<Failure> SubgroupLedger::answer_to(CommunicatorId id, Slot slot) const {
  const auto kept = answers_.find({id, slot});
  return kept == answers_.end() ? std::nullopt : std::optional(kept->second);
}

bool SubgroupLedger::is_spent(CommunicatorId id) const {
  const auto has_called = [&](const auto& slot) {
    return std::ranges::binary_search(slot.second, id);
  };
  return std::ranges::any_of(called_, has_called) || failures_.contains(id) ||
         admitted_to_.contains(id);
}

}  // namespace gridcast::engine
