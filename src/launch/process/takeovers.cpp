#include "launch/process/takeovers.hpp"

#include <algorithm>

#include "base/printable.hpp"

namespace gridcast::launch {

using bootstrap::TenureNote;

bool Takeovers::is_news(const TenureNote& note) {
  TenureNote& latest = latest_[note.first_rank][note.stage];
  if (note.since <= latest.since) return false;
  latest = note;
  return true;
}

std::vector<std::string> Takeovers::take_news(std::span<const NodeId> nodes) {
  std::vector<std::string> lines;
  if (!TenureNote::may_have_come(mailbox_)) return lines;
  for (const NodeId node : nodes) {
    const std::optional<TenureNote> note = TenureNote::read(mailbox_, node);
    if (note && note->since > Epoch{1} && is_news(*note))
      lines.push_back(base::to_printable(*note));
  }
  return lines;
}

void Takeovers::hear(std::string_view line) {
  if (const auto note = base::from_printable<TenureNote>(line)) is_news(*note);
}

// A node's note is missing if another launcher has its first rank.
bool Takeovers::has_replaced(NodeId node, Rank first_rank) const {
  const auto by_stage = latest_.find(first_rank);
  if (by_stage == latest_.end()) return false;
  const std::optional<TenureNote> own = TenureNote::read(mailbox_, node);
  return std::ranges::any_of(by_stage->second, [&](const auto& entry) {
    const TenureNote& latest = entry.second;
    return own ? latest.stage == own->stage && latest.since > own->since : latest.node != node;
  });
}

}  // namespace gridcast::launch
