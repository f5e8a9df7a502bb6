// What a node hears from its links, and when that calls for a recovery.
#include "membership/agreement.hpp"

#include <algorithm>

#include "membership/next_map.hpp"

namespace gridcast::membership {
namespace {

// A wait is not announced at once, or every node of a job that is being killed would complain.
constexpr Duration kAnnounceAfter = std::chrono::seconds(1);
// Nodes that start together need no more for their first map, and so never wait for one.
constexpr std::uint64_t kPromptFirstSurveys = 12;

}  // namespace

Agreement::Agreement(const Map& first_map, const Placement& placement, NodeId self,
                     const Timers& timeouts, std::uint64_t nonce, fabric::Router& router,
                     OpenCollectives& collectives, EventSink& event_sink)
    : self_(self),
      timeouts_(timeouts),
      nonce_(nonce),
      router_(router),
      collectives_(collectives),
      event_sink_(event_sink),
      placement_(placement),
      first_map_(first_map),
      map_(first_map),
      neighbours_(map_, placement, self, timeouts, nonce, router),
      roll_call_(first_map_, placement, self, timeouts) {}

void Agreement::begin_without(const std::vector<NodeId>& absent) {
  for (const NodeId node : absent) map_.set_live(node, false);
}

void Agreement::on_arrival(const fabric::Arrival& arrival) {
  if (const auto* change = std::get_if<fabric::LinkChange>(&arrival.what)) {
    neighbours_.on_change(arrival.from, *change);
  } else if (const auto& packet = std::get<fabric::Packet>(arrival.what);
             packet.kind == fabric::Kind::hello) {
    neighbours_.on_hello(arrival.from, packet.label);
    if (neighbours_.has_heard_farewell(arrival.from)) {
      say_farewell();
      collectives_.job_ended();
    }
  } else if (ended_) {
    return;
  } else if (packet.kind == fabric::Kind::probe) {
    neighbours_.on_probe(packet);
  } else if (const std::optional<Bytes> bytes = neighbours_.on_message(arrival.from, packet)) {
    take_link_news();
    auto message = base::decode<Message>(*bytes);
    if (message && fits(*message, map_)) {
      on_message(arrival.from, std::move(*message));
    } else {
      neighbours_.on_change(arrival.from, fabric::LinkChange::broken);
    }
  }
  take_link_news();
}

void Agreement::advance() {
  neighbours_.ask_for_pardon(member_state_ == MemberState::joiner &&
                             neighbours_.awake() - joining_since_ >= timeouts_.start / 2);
  neighbours_.advance();
  if (ended_) return;
  if (isolation_) neighbours_.discount_silence();
  take_link_news();
  // It does not wait for its links again, or the other process would be back by then.
  if (aside_until_ && neighbours_.awake() >= *aside_until_) {
    aside_until_.reset();
    neighbours_.set_retired(false);
  }
  if (member_state_ == MemberState::joiner && !aside_until_ && settled_in()) seek_admission();
  if (std::vector<NodeId> answers = roll_call_.take_news(); !answers.empty()) {
    neighbours_.flood(RollAnswers{epoch(), std::move(answers)}, std::nullopt);
  }
  if (wave_) step();
  if (isolation_ && member_state_ == MemberState::member) watch_isolation();
}

void Agreement::watch_isolation() {
  const Duration waited = neighbours_.awake() - isolation_->since;
  if (wave_ && wave_->found_no_majority) isolation_->known_until = neighbours_.awake();
  const bool awaits_repair = isolation_->unreached_until_repair != 0;
  if (!awaits_repair && isolation_->known_until - isolation_->since >= timeouts_.isolation)
    return retire(Error::isolated);
  // A node that gives up is gone in its turn, so this spreads to all that were waiting.
  if (timeouts_.deaths_are_final && timeouts_.isolation_is_endless() &&
      waited >= timeouts_.give_up() && std::ranges::any_of(kDirections, [&](Direction link) {
        return neighbours_.report(link).state == LinkState::gone;
      })) {
    return retire(Error::isolated);
  }
  if (waited < kAnnounceAfter || std::exchange(isolation_->announced, true)) return;
  event_sink_.observe({awaits_repair ? EventKind::cut_in_two : EventKind::no_majority, epoch(),
                       index(self_), isolation_->in_reach,
                       static_cast<std::uint32_t>(map_.live_count())});
}

void Agreement::take_link_news() {
  if (ended_ || !neighbours_.take_changed()) return;
  while (const auto news = neighbours_.next_news()) {
    if (news->changed) on_link_news(*news);
    if (news->is_bad) keep_map_true();
    if (!news->slowed) continue;
    if (const LinkHealth health = neighbours_.health(news->link); health > LinkHealth::silent) {
      event_sink_.observe({EventKind::link_distrusted, epoch(),
                           index(*map_.shape().neighbour(self_, news->link)), 0,
                           static_cast<std::uint32_t>(health)});
    }
    keep_map_true();
  }
  if (neighbours_.take_port_slowed()) keep_map_true();
}

// Asks for a new map if this one expects more of a link or of the port than it can give.
void Agreement::keep_map_true() {
  if (member_state_ != MemberState::member) return;
  for (const Direction link : kDirections) {
    const std::optional<NodeId> neighbour = map_.across(self_, link);
    if (!neighbour) continue;
    const Link ends(self_, *neighbour);
    if (!neighbours_.up(link) || neighbours_.better_left_out(link)) recover();
    if (own_share(ends, neighbours_.report(link).share, map_.rates()) < map_.rates().of(ends))
      on_slowness();
  }
  if (neighbours_.port_share() < map_.rates().of(self_)) on_slowness();
}

void Agreement::on_slowness() {
  slowness_waits_ = true;
  if (planning_debt_.is_paid()) recover();
}

bool Agreement::has_healed(Direction link) const {
  if (is_cut_[index(link)]) return neighbours_.share_by_both_ends(link) > Share{};
  if (map_.rates().all_full()) return false;
  const std::optional<NodeId> neighbour = map_.across(self_, link);
  return neighbour &&
         neighbours_.share_by_both_ends(link) > map_.rates().of(Link(self_, *neighbour));
}

// A job that runs without this node is not interrupted for it: the joiner asks its neighbours, who
// know when a collective ends. The nodes of a lost machine first wait for each other. Any others
// whose neighbours are absent too may also be coming back together, so they give each other a
// moment to start. So do the stragglers that a map missed, although it may have admitted their
// neighbours.
void Agreement::seek_admission() {
  if (!last_ || map_.live(self_)) return recover();
  const Duration since_roll_call = neighbours_.awake() - answer_roll();
  if (since_roll_call < Duration::zero()) return;
  if (since_roll_call >= 2 * timeouts_.return_wait()) return recover();
  const Duration waited = neighbours_.awake() - joining_since_;
  const bool has_absent_neighbour = std::ranges::any_of(kDirections, [&](Direction link) {
    const std::optional<NodeId> neighbour = first_map_.across(self_, link);
    return neighbour && !map_.live(*neighbour);
  });
  const bool is_straggler =
      !last_->admitted.empty() && map_.live_count() + 1 < first_map_.live_count();
  if ((has_absent_neighbour || is_straggler) && waited < timeouts_.suspicion / 2 &&
      !roll_call_.all_are_back()) {
    return;
  }
  for (const Direction link : neighbours_.up_links()) {
    if (asked_to_admit_.insert(link).second) neighbours_.send(link, JoinRequest{epoch()});
  }
}

// Returns when this node stops waiting for the rest of its machine.
Time Agreement::answer_roll() {
  roll_call_.hear({self_}, neighbours_.awake());
  if (!roll_call_.concerns_self()) return joining_since_;
  return std::clamp(roll_call_.end(), joining_since_,
                    joining_since_ + timeouts_.wait_for_machine());
}

void Agreement::on_link_news(const LinkWatch::News& news) {
  if (CodeNews code = news.up ? code_.all() : CodeNews(); !code.entries.empty())
    neighbours_.send(news.link, std::move(code));
  const NodeId neighbour = *map_.shape().neighbour(self_, news.link);
  if (news.fell) {
    event_sink_.observe({EventKind::link_down, epoch(), index(neighbour), 0,
                         static_cast<std::uint32_t>(neighbours_.health(news.link))});
  }
  if (news.up) event_sink_.observe({EventKind::link_up, epoch(), index(neighbour)});
  asked_to_admit_.erase(news.link);
  join_requests_.erase(news.link);
  if (member_state_ == MemberState::retired) return;
  // This goes first, so that no neighbour hears of a wave before the map that it follows.
  if (news.up && last_) neighbours_.send(news.link, *last_);
  if (const std::set<NodeId>& answered = roll_call_.answered(); news.up && !answered.empty()) {
    neighbours_.send(news.link, RollAnswers{epoch(), {answered.begin(), answered.end()}});
  }
  if (news.fell) stranded_.clear();
  if (news.up && member_state_ == MemberState::member && isolation_) {
    neighbours_.send(news.link, Stranded{epoch(), {self_}});
  } else if (news.up && !stranded_.empty()) {
    neighbours_.send(news.link, Stranded{epoch(), {stranded_.begin(), stranded_.end()}});
  }
  if (wave_ && !last_ && highest_round_ >= kPromptFirstSurveys) return put_off_survey(news);
  if (wave_ || (member_state_ == MemberState::member && news.fell && map_.across(self_, news.link)))
    lead();
}

// The first map needs every node, so all surveys but the last are in vain. One for each link that
// comes up would cost the square of the grid's size, and starve the nodes that are yet to start.
void Agreement::put_off_survey(const LinkWatch::News& news) {
  if (wave_->outdated_until || (wave_->phase == Phase::held && !news.fell)) return;
  if (wave_->phase >= Phase::accepting) return lead();
  wave_->outdated_until = neighbours_.awake() + timeouts_.between_first_surveys(map_.shape());
}

void Agreement::on_message(Direction from, Message message) {
  if (auto* wave = std::get_if<WaveMessage>(&message)) {
    if (wave->last_map == epoch()) on_wave(from, std::move(*wave));
  } else if (const auto* decision = std::get_if<Decision>(&message)) {
    if (decision->origin == dead_map_) return neighbours_.send(from, Obituary{decision->origin});
    if (decision->epoch > epoch()) install(*decision, from);
  } else if (const auto* obituary = std::get_if<Obituary>(&message)) {
    if (!was_member_ && last_ && last_->origin == obituary->origin) return forget_dead_map();
    // Until now the sender held that map, and so ignored any survey for the first.
    if (!last_ && wave_) lead();
  } else if (const auto* bulletin = std::get_if<Bulletin>(&message)) {
    spread(*bulletin, from);
  } else if (const auto* code = std::get_if<CodeNews>(&message)) {
    spread(code_.hear(*code), from);
  } else if (const auto* request = std::get_if<JoinRequest>(&message)) {
    if (request->last_map == epoch()) join_requests_.insert(from);
  } else if (const auto* answers = std::get_if<RollAnswers>(&message)) {
    if (answers->last_map == epoch()) roll_call_.hear(answers->nodes, neighbours_.awake());
  } else if (const auto* stranded = std::get_if<Stranded>(&message)) {
    if (stranded->last_map == epoch()) on_stranded(from, *stranded);
  } else if (const auto* waiting = std::get_if<Waiting>(&message)) {
    collectives_.on_waiting(from, *waiting);
  } else if (const auto* stuck = std::get_if<Stuck>(&message)) {
    collectives_.on_stuck(*stuck);
  } else if (const auto* news = std::get_if<RegisterNews>(&message)) {
    if (news->last_map == epoch() && member_state_ == MemberState::member)
      collectives_.on_register_news(from, news->bytes);
  }
}

void Agreement::spread(const Bulletin& bulletin, std::optional<Direction> from) {
  const Time now = neighbours_.awake();
  std::erase_if(bulletins_, [&](const auto& kept) { return kept.second <= now; });
  if (ended_ || !bulletins_.try_emplace(bulletin.text, now + Bulletin::kKeptFor).second) return;
  neighbours_.flood(bulletin, from);
}

void Agreement::spread(CodeNews news, std::optional<Direction> from) {
  if (!ended_ && !news.entries.empty()) neighbours_.flood(std::move(news), from);
}

std::vector<std::string> Agreement::bulletins() const {
  std::vector<std::string> texts;
  for (const auto& [text, until] : bulletins_) {
    if (until > neighbours_.awake()) texts.push_back(text);
  }
  return texts;
}

// The members behind a node that keeps dying are in reach only while it runs, and it may die again
// before a survey ends. They are not silent, so the wait for them begins afresh. But the rest must
// not wait for ever for a life that is long enough.
void Agreement::on_stranded(Direction from, const Stranded& stranded) {
  if (member_state_ == MemberState::joiner) {
    Stranded news{epoch()};
    for (const NodeId node : stranded.members) {
      if (stranded_.insert(node).second) news.members.push_back(node);
    }
    if (!news.members.empty()) neighbours_.flood(news, from);
    return;
  }
  const auto is_missing_behind = [&](NodeId node) {
    return missing_since_.contains(node) && node != map_.shape().neighbour(self_, from);
  };
  if (router_.now() - recovering_since_ < timeouts_.wait_for_stranded() &&
      std::ranges::any_of(stranded.members, is_missing_behind)) {
    has_heard_missing_ = true;
    neighbours_.on_way_to_missing(from);
  }
}

void Agreement::recover() {
  if (!wave_ && member_state_ != MemberState::retired && !ended_) lead();
}

void Agreement::consider_changes(bool is_between_collectives, bool awaits_plan) {
  if (member_state_ != MemberState::member || wave_) return;
  planning_debt_.note(awaits_plan, neighbours_.awake());
  if (slowness_waits_ && (is_between_collectives || planning_debt_.is_paid())) return recover();
  const bool port_has_healed =
      !map_.rates().all_full() && neighbours_.port_share() > map_.rates().of(self_);
  if (join_requests_.empty() && !port_has_healed && !has_healed(Direction::east) &&
      !has_healed(Direction::south)) {
    return return_waits_since_.reset();
  }
  if (!return_waits_since_) return_waits_since_ = neighbours_.awake();
  const Duration waited = neighbours_.awake() - *return_waits_since_;
  const bool may_interrupt = planning_debt_.is_paid() || !join_requests_.empty();
  if (is_between_collectives || (may_interrupt && waited >= timeouts_.return_wait())) recover();
}

void Agreement::announce_silent_nodes() {
  // A minority would name everybody else. It says that it lacks a majority instead. Before the
  // first map nobody has one to lack, so its leader names its own neighbours.
  const auto& reached = last_ ? wave_->findings.members : wave_->findings.joiners;
  const bool is_minority = missing_since_.size() > reached.size();
  if (is_minority && last_) return;
  for (const auto& [node, since] : missing_since_) {
    if (is_minority && !map_.shape().direction(self_, node)) continue;
    if (neighbours_.awake() - since >= kAnnounceAfter && announced_silent_.insert(node).second) {
      event_sink_.observe({EventKind::waits_for_node, epoch(), index(node)});
    }
  }
}

void Agreement::announce(EventKind kind) {
  const Ballot ballot = wave_ ? wave_->ballot : Ballot{.leader = self_};
  event_sink_.observe({kind, epoch(), index(ballot.leader), ballot.round});
}

void Agreement::list_working_set(base::WorkingSet& set) const {
  set.add(map_.rates());
  roll_call_.list_working_set(set);
  neighbours_.list_working_set(set);
  set.add(member_state_, was_member_);
  set.add(ended_);
  set.add_presence(wave_);
  set.add(isolation_, is_cut_);
}

}  // namespace gridcast::membership
