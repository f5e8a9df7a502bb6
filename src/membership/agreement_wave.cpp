// The wave that carries one ballot: its survey, the wait for the missing, and its proposal.
#include <algorithm>

#include "grid/needed_nodes.hpp"
#include "membership/agreement.hpp"
#include "membership/next_map.hpp"
#include "membership/takeover.hpp"

namespace gridcast::membership {
namespace {

// The next survey may be held up too, or none may ever be quick enough.
constexpr int kMostRepeatedSurveys = 3;
// Up to as much again is added by chance, so that one of two joiners comes back first.
constexpr Duration kStepAsideFor = std::chrono::seconds(5);

template <class T>
void append(std::vector<T>& all, const std::vector<T>& more) {
  all.insert(all.end(), more.begin(), more.end());
}

void merge(Findings& all, Findings more, OpenCollectives& collectives) {
  append(all.members, more.members);
  append(all.joiners, more.joiners);
  append(all.leaving, more.leaving);
  append(all.links, more.links);
  all.some_were_members = all.some_were_members || more.some_were_members;
  all.missing_were_heard = all.missing_were_heard || more.missing_were_heard;
  all.has_casting_vote = all.has_casting_vote || more.has_casting_vote;
  all.slow_ports.merge(more.slow_ports);
  all.heard_since.merge(more.heard_since);
  all.keepers.merge(more.keepers);
  const auto stays = std::ranges::find_if(
      all.keepers, [&](const auto& it) { return std::ranges::count(all.leaving, it.first) == 0; });
  if (stays != all.keepers.end()) all.keepers.erase(std::next(stays), all.keepers.end());
  if (more.highest_vote &&
      (!all.highest_vote || all.highest_vote->ballot < more.highest_vote->ballot)) {
    all.highest_vote = std::move(more.highest_vote);
  }
  all.collectives = collectives.merge(all.collectives, more.collectives);
}

}  // namespace

void Agreement::on_wave(Direction from, WaveMessage message) {
  if (std::holds_alternative<Survey>(message.body) && (!wave_ || wave_->ballot < message.ballot)) {
    enter(message.ballot, from);
  }
  if (!wave_ || wave_->ballot != message.ballot) return;

  if (auto* findings = std::get_if<Findings>(&message.body)) {
    on_findings(from, std::move(*findings));
  } else if (const auto* stalled = std::get_if<Stalled>(&message.body)) {
    on_stalled(*stalled);
  } else if (const auto* proposal = std::get_if<Proposal>(&message.body)) {
    if (wave_->outdated_until) return lead();
    if (wave_->phase == Phase::reported) accept(proposal->decision);
  } else if (const auto* twice = std::get_if<AnsweredTwice>(&message.body)) {
    on_answered_twice(*twice);
  } else if (std::holds_alternative<WaitIsOver>(message.body)) {
    wave_->wait_is_over = true;
  } else {
    wave_->heard.insert(from);
    wave_->awaited.erase(from);
  }
}

void Agreement::on_findings(Direction from, Findings findings) {
  if (wave_->phase != Phase::surveying || wave_->awaited.erase(from) == 0) return;
  wave_->children.insert(from);
  merge(wave_->findings, std::move(findings), collectives_);
}

void Agreement::lead() { enter({highest_round_ + 1, nonce_, self_}, std::nullopt); }

void Agreement::enter(Ballot ballot, std::optional<Direction> parent) {
  const bool first = !wave_;
  highest_round_ = std::max(highest_round_, ballot.round);
  wave_ = Wave{ballot, parent};
  if (parent) wave_->heard.insert(*parent);
  if (member_state_ == MemberState::member) collectives_.freeze();
  if (!first) return;
  recovering_since_ = router_.now();
  neighbours_.on_recovery();
  router_.close();
  announce(EventKind::frozen);
}

// A new process gives its links a moment to come up, or its first map would lack them. That must
// leave it the time to be admitted.
bool Agreement::settled_in() const {
  const Duration patience = last_ ? std::min(timeouts_.suspicion, timeouts_.start) / 4
                                  : std::min(timeouts_.suspicion, timeouts_.start / 2);
  return member_state_ != MemberState::joiner || neighbours_.awake() - joining_since_ >= patience ||
         std::ranges::all_of(kDirections, [&](Direction link) {
           const auto neighbour = first_map_.across(self_, link);
           if (!neighbour || map_.is_cut(self_, link) || neighbours_.up(link)) return true;
           return !map_.live(*neighbour) && !roll_call_.answered().contains(*neighbour);
         });
}

void Agreement::step() {
  if (wave_->outdated_until && neighbours_.awake() >= *wave_->outdated_until) lead();
  if (wave_->phase == Phase::held && settled_in()) spread_survey();
  // Waiting for quiet links keeps the old map's data from meeting the new map's.
  if (wave_->phase == Phase::surveying && wave_->awaited.empty() && router_.quiet()) report();
  if (!wave_) return;
  if (std::exchange(wave_->is_tied, false) && take_casting_vote()) {
    lead();
    return step();
  }
  if (wave_->phase == Phase::stalled) try_to_propose();
  if (wave_->phase == Phase::reported && wave_->owes_word_of_wait && has_waited_for_missing()) {
    wave_->owes_word_of_wait = false;
    send_wave(*wave_->parent, WaitIsOver{});
  }
  if (wave_->phase != Phase::accepting || !wave_->awaited.empty()) return;

  wave_->phase = Phase::accepted;
  if (wave_->parent) return send_wave(*wave_->parent, Accepted{});
  announce(EventKind::decided);
  const Decision chosen = vote_->decision;
  install(chosen, std::nullopt);
  if (wave_) step();
}

void Agreement::spread_survey() {
  wave_->phase = Phase::surveying;
  for (const Direction link : neighbours_.up_links()) {
    if (link == wave_->parent) continue;
    send_wave(link, Survey{});
    if (!wave_->heard.contains(link)) wave_->awaited.insert(link);
  }
}

void Agreement::report() {
  Findings own{.highest_vote = vote_};
  own.missing_were_heard = has_heard_missing_;
  own.some_were_members = was_member_;
  own.has_casting_vote = took_casting_vote_as_ == as_taker();
  own.keepers[self_] = keeper();
  if (member_state_ == MemberState::member) {
    own.members = {self_};
    if (on_leaving_) own.leaving = {self_};
    if (const auto since = collectives_.heard_since()) own.heard_since[self_] = *since;
    own.collectives = collectives_.report(std::exchange(wave_->findings.collectives, {}));
  } else {
    own.joiners = {self_};
    answered_as_joiner_.insert(wave_->ballot);
  }
  neighbours_.on_survey();
  for (const Direction link : kDirections) {
    if (!map_.shape().neighbour(self_, link)) continue;
    const LinkReport found = neighbours_.report_to_survey(link);
    if (found.state != LinkState::up || found.share < Share::full) own.links.push_back(found);
  }
  if (neighbours_.port_share() < Share::full) own.slow_ports[self_] = neighbours_.port_share();
  merge(wave_->findings, std::move(own), collectives_);
  announce(EventKind::reported);
  if (wave_->parent) {
    wave_->phase = Phase::reported;
    send_wave(*wave_->parent, std::move(wave_->findings));
    return;
  }
  const AnsweredTwice twice{those_who_answered_twice(map_.shape(), wave_->findings)};
  const bool is_again = std::exchange(had_two_answers_, !twice.nodes.empty());
  if (had_two_answers_) {
    if (is_again) return on_answered_twice(twice);
    lead();  // After a restart, only the new process is left to answer.
    return spread_survey();
  }
  if (last_ && !wave_->findings.some_were_members &&
      wave_->findings.joiners.size() == first_map_.live_count()) {
    return forget_dead_map();
  }
  wave_->phase = Phase::stalled;
  first_map_is_impossible_ =
      timeouts_.deaths_are_final && !last_ && rest_is_out_of_reach_for_good(map_, wave_->findings);
  std::erase_if(left_out_at_, [&](const auto& node) {
    return neighbours_.awake() - node.second >= timeouts_.suspicion;
  });
  const Assessment assessment =
      assess(map_, epoch(), wave_->findings, left_out_at_, timeouts_.evicts_silent_nodes,
             last_ && last_->keeps_needed_nodes);
  wave_->has_quorum = assessment.has_quorum;
  if (!assessment.has_quorum || !assessment.missing.empty() || !missing_since_.empty()) {
    on_stalled({assessment.missing, static_cast<std::uint32_t>(wave_->findings.members.size()),
                assessment.has_quorum, assessment.unreached, assessment.has_held_links,
                wave_->findings.missing_were_heard, assessment.some_are_behind_others,
                assessment.is_tied, assessment.awaits_repair});
  }
}

// This wave ends here. The next begins as links go down: a joiner's, or those of one that has
// ended.
void Agreement::on_answered_twice(const AnsweredTwice& twice) {
  wave_->phase = Phase::reported;
  for (const Direction child : wave_->children) send_wave(child, twice);
  if (member_state_ != MemberState::joiner || std::ranges::count(twice.nodes, self_) == 0) return;
  const auto more = nonce_ * (wave_->ballot.round + 1) % kStepAsideFor.count();
  aside_until_ = neighbours_.awake() + kStepAsideFor + Duration(more);
  wave_.reset();
  neighbours_.set_retired(true);
}

// Every node keeps these clocks, so that they run on when the leader changes.
void Agreement::on_stalled(const Stalled& stalled) {
  // Those whom a minority missed may have been with the majority all the while.
  if ((stalled.has_quorum && isolation_) || stalled.tries_held_links || stalled.restarts_wait)
    missing_since_.clear();
  has_heard_missing_ = false;
  std::map<NodeId, Time> since;
  for (const NodeId node : stalled.missing) {
    const auto known = missing_since_.find(node);
    since[node] = known == missing_since_.end() ? neighbours_.awake() : known->second;
  }
  // Whoever holds such a link lets it come up on hearing this, and begins another survey.
  wave_->awaits_held_links = stalled.tries_held_links && !stalled.missing.empty();
  wave_->owes_word_of_wait = !stalled.missing.empty() && wave_->parent &&
                             map_.shape().neighbour(self_, *wave_->parent) == wave_->ballot.leader;
  wave_->is_tied = stalled.is_tied;
  missing_since_ = std::move(since);
  if (stalled.has_quorum) {
    isolation_.reset();
  } else {
    if (!isolation_ || (isolation_->unreached_until_repair != 0) != stalled.awaits_repair)
      isolation_ = {neighbours_.awake()};
    isolation_->unreached_until_repair = stalled.awaits_repair ? stalled.unreached.size() : 0;
    isolation_->known_until = neighbours_.awake();
    isolation_->in_reach = stalled.members;
    wave_->found_no_majority = true;
    neighbours_.discount_silence();
  }
  neighbours_.on_stalled(stalled);
  for (const Direction child : wave_->children) send_wave(child, stalled);
}

bool Agreement::has_waited_for_missing() const {
  return std::ranges::all_of(missing_since_, [&](const auto& missing) {
    return timeouts_.evicts_silent_nodes && !wave_->awaits_held_links &&
           neighbours_.awake() - missing.second >= timeouts_.suspicion;
  });
}

void Agreement::try_to_propose() {
  const Findings& findings = wave_->findings;
  const bool waited = wave_->wait_is_over || has_waited_for_missing();
  if (!timeouts_.evicts_silent_nodes) announce_silent_nodes();
  if (!wave_->has_quorum || (!waited && !findings.highest_vote)) return;
  if (wave_->outdated_until) {
    lead();
    return step();
  }
  if (!findings.highest_vote && repeated_surveys_ < kMostRepeatedSurveys &&
      collectives_.needs_quicker_survey(findings.collectives)) {
    ++repeated_surveys_;
    lead();
    return step();
  }

  Decision decision;
  if (findings.highest_vote) {
    decision = findings.highest_vote->decision;
  } else {
    decision = next_map(map_, epoch(), findings);
    // A node leaves just after a save, so its ranks need no record, and may go home.
    HeardSince since = findings.heard_since;
    if (!findings.leaving.empty())
      std::erase_if(since, [](const auto& it) { return it.second != kIsSuccessor; });
    give_out_ranks(decision, map_, placement_, last_ ? Holders::Moves() : seats_, since);
    decision.origin = wave_->ballot;
    decision.keeps_needed_nodes =
        (last_ && last_->keeps_needed_nodes) ||
        (may_keep_needed_nodes_ && goes_on_without_a_line(map_of(decision, first_map_)));
    decision.verdicts = collectives_.judge(findings.collectives,
                                           !decision.admitted.empty() || !decision.takers.empty());
  }
  announce(EventKind::proposed);
  accept(decision);
}

// The whole tree must accept, and the tree holds a quorum.
void Agreement::accept(const Decision& decision) {
  vote_ = Vote{wave_->ballot, decision};
  isolation_.reset();
  wave_->phase = Phase::accepting;
  wave_->awaited = wave_->children;
  announce(EventKind::accepted);
  for (const Direction child : wave_->children) send_wave(child, Proposal{decision});
}

std::vector<NodeId> Agreement::missing() const {
  std::vector<NodeId> nodes;
  nodes.reserve(missing_since_.size());
  for (const auto& [node, since] : missing_since_) nodes.push_back(node);
  return nodes;
}

void Agreement::send_wave(Direction to, decltype(WaveMessage::body) body) {
  neighbours_.send(to, WaveMessage{epoch(), wave_->ballot, std::move(body)});
}

}  // namespace gridcast::membership
