#include "ballots.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace gridcast::faults {

void Ballots::observe(NodeId node, const Event& event) {
  const Ballot ballot(event.epoch, event.subject, event.number);
  if (event.kind == EventKind::admitted) admitted_.insert(node);
  if (event.kind == EventKind::evicted || event.kind == EventKind::isolated) admitted_.erase(node);
  if (event.kind == EventKind::admitted) given_up_.erase(node);
  if (event.kind == EventKind::isolated) given_up_.insert(node);
  if (event.kind == EventKind::proposed) votes_.erase(ballot);
  if (event.kind == EventKind::accepted && admitted_.contains(node)) votes_[ballot].insert(node);
}

void Ballots::note_death(NodeId node) {
  admitted_.erase(node);
  given_up_.erase(node);
}

// With no launcher, the lowest member's process keeps the vote, even after it has given up.
// Otherwise the vote that was taken last is the last map's.
bool Ballots::has_casting_vote(NodeId lowest, bool has_lowest) const {
  if (keeper_ == nullptr) return has_lowest || given_up_.contains(lowest);
  const auto* const unused = std::find(keeper_->taken.begin(), keeper_->taken.end(), 0U);
  if (unused == keeper_->taken.begin()) return false;
  const auto taker = static_cast<CastingVotes::Taker>(*std::prev(unused) & 3U);
  return has_lowest == (taker == CastingVotes::Taker::member);
}

std::optional<std::string> Ballots::complaint(const Event& decision,
                                              const std::vector<NodeId>& members) const {
  if (decision.epoch == Epoch{}) return std::nullopt;  // The first map has no voters before it.
  const auto cast = votes_.find({decision.epoch, decision.subject, decision.number});
  const auto has_voted = [&](NodeId node) {
    return cast != votes_.end() && cast->second.contains(node);
  };
  const auto votes = static_cast<std::size_t>(std::ranges::count_if(members, has_voted));
  if (2 * votes > members.size()) return std::nullopt;
  if (2 * votes == members.size() && has_casting_vote(members.front(), has_voted(members.front())))
    return std::nullopt;
  return fmt::format("{} of the {} members of map {} made the next, and are no quorum", votes,
                     members.size(), static_cast<std::uint32_t>(decision.epoch));
}

}  // namespace gridcast::faults
