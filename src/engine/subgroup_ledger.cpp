#include "engine/subgroup_ledger.hpp"

namespace gridcast::engine {

bool SubgroupLedger::note_call(CommunicatorId id, Slot slot) {
  return called_.emplace(id, slot).second;
}

void SubgroupLedger::note_failure(CommunicatorId id, const Failure& failure,
                                  const std::vector<Slot>& to_call) {
  for (const Slot slot : to_call) failures_[{id, slot}] = failure;
}

std::optional<Failure> SubgroupLedger::take_failure(CommunicatorId id, Slot slot) {
  auto kept = failures_.extract({id, slot});
  return kept ? std::optional(std::move(kept.mapped())) : std::nullopt;
}

bool SubgroupLedger::is_spent(CommunicatorId id) const {
  const auto called = called_.lower_bound({id, 0});
  const auto failed = failures_.lower_bound({id, 0});
  return (called != called_.end() && called->first == id) ||
         (failed != failures_.end() && failed->first.first == id) || admitted_to_.contains(id);
}

}  // namespace gridcast::engine
