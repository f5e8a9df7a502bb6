// What a decision means for this node: its map, and whether it is a member.
#include <algorithm>

#include "grid/movers.hpp"
#include "membership/agreement.hpp"

namespace gridcast::membership {

void Agreement::install(const Decision& decision, std::optional<Direction> from) {
  const bool is_next =
      static_cast<std::uint32_t>(decision.epoch) == static_cast<std::uint32_t>(epoch()) + 1;
  for (const NodeId node : decision.dead) {
    if (map_.live(node)) left_out_at_[node] = neighbours_.awake();
  }
  last_ = decision;
  if (casting_votes_ && decision.keeper == keeper()) casting_votes_->latest_map = decision.epoch;
  map_ = map_of(decision, first_map_);
  begin_epoch();
  event_sink_.observe(
      {EventKind::installed, epoch(), index(decision.origin.leader), map_.live_count()});
  neighbours_.flood(decision, from);
  take_member_state(decision, is_next);
  // The decision may be older than what this node has seen of its links.
  keep_map_true();
}

// This process is then as it would be after a restart, which is safe at any moment. A new nonce
// keeps it from using a ballot twice.
void Agreement::forget_dead_map() {
  const Obituary obituary{last_.value().origin};
  dead_map_ = obituary.origin;
  last_.reset();
  map_ = first_map_;
  ++nonce_;
  left_out_at_.clear();
  left_out_by_ = {};
  answered_as_joiner_.clear();
  begin_epoch();
  router_.forget_epochs();
  neighbours_.flood(obituary, std::nullopt);
}

void Agreement::begin_epoch() {
  for (const Direction link : kDirections) is_cut_[index(link)] = map_.is_cut(self_, link);
  wave_.reset();
  vote_.reset();
  took_casting_vote_as_.reset();
  highest_round_ = 0;
  repeated_surveys_ = 0;
  had_two_answers_ = false;
  missing_since_.clear();
  has_heard_missing_ = false;
  stranded_.clear();
  announced_silent_.clear();
  isolation_.reset();
  asked_to_admit_.clear();
  join_requests_.clear();
  return_waits_since_.reset();
  planning_debt_ = {};
  slowness_waits_ = false;
  neighbours_.on_new_map();
  roll_call_.on_new_map(map_);
}

void Agreement::take_member_state(const Decision& decision, bool is_next) {
  const auto admits = [&](NodeId node) {
    return map_.live(node) &&
           (decision.epoch == Epoch{1} || std::ranges::binary_search(decision.admitted, node));
  };
  // What was seen of a neighbour's earlier process does not count against this one, even if this
  // node is no member yet. Any map that it has missed may have admitted one.
  for (const Direction link : kDirections) {
    const auto neighbour = map_.shape().neighbour(self_, link);
    if (neighbour && (is_next ? admits(*neighbour) : map_.live(*neighbour))) {
      neighbours_.forgive(link);
    }
    if (neighbour && (!map_.live(*neighbour) || admits(*neighbour)))
      left_out_by_[index(link)] = decision.epoch;
  }
  router_.open(decision.epoch);
  // If it asked too late for this map, the survey has at least just shown who is there.
  if (const auto on_leaving = std::exchange(on_leaving_, {});
      on_leaving && is_next && !admits(self_) &&
      (!map_.live(self_) || can_do_without(map_, self_))) {
    on_leaving();
    return retire(Error::moved);
  }
  if (member_state_ == MemberState::member && (!is_next || !map_.live(self_) || admits(self_))) {
    return retire();
  }
  if (member_state_ == MemberState::joiner) {
    const bool answered = answered_as_joiner_.contains(decision.origin);
    answered_as_joiner_.clear();
    if (!admits(self_) || !answered) return router_.close();
    member_state_ = MemberState::member;
    was_member_ = true;
    neighbours_.on_admitted();
    announce(EventKind::admitted);
  }
  collectives_.install(decision, map_);
}

void Agreement::ask_to_leave(std::function<void()> on_leaving) {
  if (on_leaving_ || ended_) return;
  on_leaving_ = std::move(on_leaving);
  if (!wave_ || wave_->phase == Phase::reported || wave_->phase == Phase::stalled) lead();
}

void Agreement::retire(Error why) {
  if (member_state_ == MemberState::retired) return;
  member_state_ = MemberState::retired;
  aside_until_.reset();
  on_leaving_ = {};
  wave_.reset();
  router_.close();
  if (why != Error::moved)
    announce(why == Error::isolated ? EventKind::isolated : EventKind::evicted);
  neighbours_.set_retired(true);
  collectives_.evict(why);
}

// The highest round is kept, so that this process never uses one ballot twice.
void Agreement::rejoin() {
  member_state_ = MemberState::joiner;
  joining_since_ = neighbours_.awake();
  answered_as_joiner_.clear();
  missing_since_.clear();
  neighbours_.set_retired(false);
}

void Agreement::say_farewell() {
  if (std::exchange(ended_, true)) return;
  neighbours_.say_farewell();
  router_.close();
}

}  // namespace gridcast::membership
