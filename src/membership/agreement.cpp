#include "membership/agreement.hpp"

#include <algorithm>

#include "membership/next_map.hpp"
#include "membership/takeover.hpp"

namespace gridcast::membership {
namespace {

// A wait is not announced at once, or every node of a job that is being killed would complain.
constexpr Duration kAnnounceAfter = std::chrono::seconds(1);
// The next survey may be held up too, or none may ever be quick enough.
constexpr int kMostRepeatedSurveys = 3;
// Nodes that start together need no more for their first map, and so never wait for one.
constexpr std::uint64_t kPromptFirstSurveys = 12;
// Up to as much again is added by chance, so that one of two joiners comes back first.
constexpr Duration kStepAsideFor = std::chrono::seconds(5);

template <class T>
void append(std::vector<T>& all, const std::vector<T>& more) {
  all.insert(all.end(), more.begin(), more.end());
}

void merge(Findings& all, Findings more, OpenCollectives& collectives) {
  append(all.members, more.members);
  append(all.joiners, more.joiners);
  append(all.links, more.links);
  all.some_were_members = all.some_were_members || more.some_were_members;
  all.missing_were_heard = all.missing_were_heard || more.missing_were_heard;
  all.slow_ports.merge(more.slow_ports);
  if (more.highest_vote &&
      (!all.highest_vote || all.highest_vote->ballot < more.highest_vote->ballot)) {
    all.highest_vote = std::move(more.highest_vote);
  }
  all.collectives = collectives.merge(all.collectives, more.collectives);
}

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
  if (isolation_->known_until - isolation_->since >= timeouts_.isolation)
    return retire(Error::isolated);
  // A node that gives up is gone in its turn, so this spreads to all that were waiting.
  if (timeouts_.deaths_are_final && timeouts_.isolation_is_endless() &&
      waited >= timeouts_.give_up() && std::ranges::any_of(kDirections, [&](Direction link) {
        return neighbours_.report(link).state == LinkState::gone;
      })) {
    return retire(Error::isolated);
  }
  if (waited < kAnnounceAfter || std::exchange(isolation_->announced, true)) return;
  event_sink_.observe({EventKind::no_majority, epoch(), index(self_), isolation_->in_reach,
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
  if ((has_absent_neighbour || is_straggler) && waited < timeouts_.suspicion / 2) return;
  for (const Direction link : neighbours_.up_links()) {
    if (asked_to_admit_.insert(link).second) neighbours_.send(link, JoinRequest{epoch()});
  }
}

// Returns when this node stops waiting for the rest of its machine.
Time Agreement::answer_roll() {
  if (!roll_call_.concerns_self()) return joining_since_;
  roll_call_.hear({self_}, neighbours_.awake());
  return std::clamp(roll_call_.end(), joining_since_,
                    joining_since_ + timeouts_.wait_for_machine());
}

void Agreement::on_link_news(const LinkWatch::News& news) {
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
  } else if (const auto* request = std::get_if<JoinRequest>(&message)) {
    if (request->last_map == epoch()) join_requests_.insert(from);
  } else if (const auto* answers = std::get_if<RollAnswers>(&message)) {
    if (answers->last_map == epoch()) roll_call_.hear(answers->nodes, neighbours_.awake());
  } else if (const auto* stranded = std::get_if<Stranded>(&message)) {
    if (stranded->last_map == epoch()) on_stranded(from, *stranded);
  } else if (const auto* waiting = std::get_if<Waiting>(&message)) {
    collectives_.on_waiting(from, *waiting);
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

std::vector<std::string> Agreement::bulletins() const {
  std::vector<std::string> texts;
  for (const auto& [text, until] : bulletins_) {
    if (until > neighbours_.awake()) texts.push_back(text);
  }
  return texts;
}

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
  if (member_state_ == MemberState::member) {
    own.members = {self_};
    own.collectives = collectives_.report();
  } else {
    own.joiners = {self_};
    answered_as_joiner_.insert(wave_->ballot);
  }
  neighbours_.on_survey();
  for (const Direction link : kDirections) {
    if (!map_.shape().neighbour(self_, link)) continue;
    const LinkReport found = neighbours_.report(link);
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
      assess(map_, epoch(), wave_->findings, left_out_at_, timeouts_.evicts_silent_nodes);
  wave_->has_quorum = assessment.has_quorum;
  if (!assessment.has_quorum || !assessment.missing.empty() || !missing_since_.empty()) {
    on_stalled({assessment.missing, static_cast<std::uint32_t>(wave_->findings.members.size()),
                assessment.has_quorum, assessment.unreached, assessment.has_held_links,
                wave_->findings.missing_were_heard});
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
  missing_since_ = std::move(since);
  if (stalled.has_quorum) {
    isolation_.reset();
  } else {
    if (!isolation_) isolation_ = {neighbours_.awake()};
    isolation_->known_until = neighbours_.awake();
    isolation_->in_reach = stalled.members;
    wave_->found_no_majority = true;
  }
  neighbours_.on_stalled(stalled, map_);
  for (const Direction child : wave_->children) send_wave(child, stalled);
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
    give_out_ranks(decision, map_, placement_);
    decision.origin = wave_->ballot;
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

void Agreement::install(const Decision& decision, std::optional<Direction> from) {
  const bool is_next =
      static_cast<std::uint32_t>(decision.epoch) == static_cast<std::uint32_t>(epoch()) + 1;
  for (const NodeId node : decision.dead) {
    if (map_.live(node)) left_out_at_[node] = neighbours_.awake();
  }
  last_ = decision;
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

void Agreement::retire(Error why) {
  if (member_state_ == MemberState::retired) return;
  member_state_ = MemberState::retired;
  aside_until_.reset();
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

std::vector<NodeId> Agreement::missing() const {
  std::vector<NodeId> nodes;
  nodes.reserve(missing_since_.size());
  for (const auto& [node, since] : missing_since_) nodes.push_back(node);
  return nodes;
}

void Agreement::send_wave(Direction to, decltype(WaveMessage::body) body) {
  neighbours_.send(to, WaveMessage{epoch(), wave_->ballot, std::move(body)});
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
