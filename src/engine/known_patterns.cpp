#include "engine/known_patterns.hpp"

#include <algorithm>

namespace gridcast::engine {

std::vector<KnownPatterns::Known>::const_iterator KnownPatterns::find(
    const CollectiveArgs& call) const {
  if (call.collective != Collective::exchange) return known_.end();
  return std::ranges::find(known_, call.name, &Known::name);
}

std::shared_ptr<const plan::Trades> KnownPatterns::trades_of(const CollectiveArgs& call) const {
  const auto known = find(call);
  return known == known_.end() ? nullptr : known->trades;
}

void KnownPatterns::refuse_if_changed(Rank rank, CollectiveArgs& call) const {
  const auto known = find(call);
  if (known == known_.end() || !call.refusal.empty()) return;
  const auto& [sends, receives] = known->messages.at(rank);
  if (call.sends == sends && call.receives == receives) return;
  call.refusal =
      "exchange: this pattern's name stands for other messages; give a new pattern a new name, or "
      "none";
}

void KnownPatterns::on_success(std::span<const LocalCall> calls,
                               std::shared_ptr<const plan::Trades> trades) {
  const CollectiveArgs& first = *calls.front().issue;
  if (first.name.empty()) return;
  auto used = known_.begin() + (find(first) - known_.cbegin());
  if (used == known_.end()) {
    if (known_.size() == kMost) known_.pop_back();
    used = known_.insert(known_.end(), {first.name, std::move(trades)});
    for (const auto& [slot, rank, call] : calls)
      used->messages[rank] = {call->sends, call->receives};
  }
  std::rotate(known_.begin(), used, used + 1);
}

void KnownPatterns::on_use_in_batch(const CollectiveArgs& call) {
  if (call.collective != Collective::exchange) return;
  std::erase(used_in_batch_, call.name);
  used_in_batch_.push_back(call.name);
}

void KnownPatterns::on_batch_agreed() {
  for (const std::string& name : used_in_batch_) {
    const auto used = std::ranges::find(known_, name, &Known::name);
    if (used != known_.end()) std::rotate(known_.begin(), used, used + 1);
  }
  used_in_batch_.clear();
}

}  // namespace gridcast::engine
