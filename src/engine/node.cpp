#include "engine/node.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "engine/awaited_messages.hpp"
#include "engine/comm_table.hpp"
#include "engine/mail.hpp"
#include "engine/takeover_news.hpp"
#include "membership/agreement.hpp"

namespace gridcast::engine {
namespace {

using fabric::LinkChange;
using membership::MemberState;

std::string name_some(const std::vector<NodeId>& nodes, const Shape& shape) {
  constexpr std::size_t kNamed = 8;
  std::string text;
  for (std::size_t i = 0; i < std::min(nodes.size(), kNamed); ++i) {
    text += (i == 0 ? "" : ", ") + shape.describe(nodes[i]);
  }
  return nodes.size() > kNamed ? fmt::format("{} and {} more", text, nodes.size() - kNamed) : text;
}

}  // namespace

// Wires the layers together, and sees to the node's own life: joining, rejoining and leaving.
class Node::Parts {
 public:
  Parts(NodeConfig config, Host& host, Time now)
      : config_(std::move(config)),
        router_(config_.first_map.shape(), config_.node, config_.speed, config_.emulated,
                config_.forwarding, host),
        context_{config_, host, router_, now},
        comms_(context_,
               [this](Direction to, base::Bytes bytes) {
                 agreement_.send_register_news(to, std::move(bytes));
               }),
        agreement_(config_.first_map, config_.placement, config_.node, timers_, config_.nonce,
                   router_, comms_, host),
        asked_(config_.ranks_per_node) {
    context_.mail = &mail_;
    agreement_.begin_without(config_.absent);
    agreement_.begin_with(config_.seats);
    agreement_.may_keep_needed_nodes(config_.keeps_checkpoints && config_.near_partners);
    agreement_.share(config_.casting_votes);
    agreement_.set_time(now);
    if (config_.merges_wake_ups) router_.merge_wake_ups();
  }

  void arrive(fabric::Arrival&& arrival) { inbox_.push_back(std::move(arrival)); }
  void command(Slot slot, Command&& command) { commands_.emplace_back(slot, std::move(command)); }
  Time advance(Time now) { return wakes_at_ = work(now); }
  bool finished() const { return finished_; }
  Status status() const;
  std::uint64_t map_nonce() const { return agreement_.map_nonce(); }
  Epoch left_out_by(Direction link) const { return agreement_.left_out_by(link); }
  void showed_life(Time now) { agreement_.showed_life(now); }
  void list_working_set(base::WorkingSet& set) const;
  fabric::Router& router() { return router_; }

 private:
  Time work(Time now);
  void take_events();
  void end_if_code_differs();
  CommTable::Needs take_turns();
  bool is_open_to_mail() const { return !comms_.frozen_since() && !comms_.job_is_over(); }
  void issue(Slot slot, CollectiveArgs&& call);
  void obey(Slot slot, Command&& command);
  void on_ask(Slot slot, NodeRequest ask);
  void leave(Slot slot, std::optional<Era> only_in);
  void watch_stragglers();
  void watch_for_hangs(HangWatch& watch);
  void retire_if_stalls_cost_more(Duration since_save);
  Wish wish() const;
  void hand_over(Wish why);
  void see_to_life();
  void see_to_end();
  bool all_asked(NodeRequest ask) const {
    return std::ranges::count(asked_, ask) == std::ssize(asked_);
  }
  bool has_spares() const { return config_.first_map.holders().has_spares(); }
  // Its processes are then in join().
  bool awaits_ranks() const { return has_spares() && !comms_.has_held_ranks(); }
  void rejoin();
  bool hopeless() const;
  bool needs_majority() const;
  bool waits(Slot slot) const {
    return comms_.has_call_from(slot) || !awaited_.of(slot, context_.now).empty();
  }
  std::vector<Status::AwaitedMessage> awaited_messages() const;
  std::string why_not_admitted() const;
  void finish(const std::string& refusal);
  SlowdownReporter::Measured measured() const;
  NodeCounters counted() const;
  NodeCounters::LinkCount count_of(Direction link) const;

  NodeConfig config_;
  membership::Timers timers_{config_.timeouts};
  fabric::Router router_;
  NodeContext context_;
  Mail mail_{context_};
  CommTable comms_;
  membership::Agreement agreement_;

  std::vector<fabric::Arrival> inbox_;
  std::vector<std::pair<Slot, Command>> commands_;
  std::vector<std::optional<NodeRequest>> asked_;  // To leave or to rejoin, by slot.
  AwaitedMessages awaited_{config_.ranks_per_node};
  Time joining_since_;
  Time wakes_at_ = kNever;
  Epoch told_wish_under_{};
  Era told_wish_in_ = 0;
  bool is_told_to_retire_ = false;
  bool mail_goes_first_ = true;
  bool finished_ = false;
};

Time Node::Parts::work(Time now) {
  context_.now = now;
  router_.set_time(now);
  agreement_.set_time(now);
  context_.awake = agreement_.neighbours().awake();
  watch_stragglers();
  take_events();
  if (finished_) return kNever;

  agreement_.advance();
  CommTable::Needs needs = mail_.has_work() ? take_turns() : comms_.advance();
  if (mail_.has_news() && is_open_to_mail()) needs.wake_at = now;
  const auto before = std::pair(agreement_.recovering(), agreement_.member_state());
  if (needs.decision || context_.wants_shared_grid) agreement_.recover();
  agreement_.consider_changes(needs.is_between_collectives, needs.awaits_plan);
  if (agreement_.member_state() == MemberState::member && !agreement_.recovering())
    context_.slowdown_reporter.advance(measured(), now);
  see_to_life();
  const Time router_wake = router_.advance();
  if (before != std::pair(agreement_.recovering(), agreement_.member_state())) return now;
  const Time work_wake = std::min(needs.wake_at, router_wake);
  const Time watch_wake = agreement_.wake_at();
  const bool watch_waits = config_.merges_wake_ups && work_wake - watch_wake < timers_.tick() / 4;
  return std::max(now, watch_waits ? work_wake : std::min(work_wake, watch_wake));
}

// Whichever of the messages and the collectives has sent last is the second at the port.
CommTable::Needs Node::Parts::take_turns() {
  CommTable::Needs needs;
  bool has_more = false;
  for (const bool is_mail : {mail_goes_first_, !mail_goes_first_}) {
    const std::uint64_t sent = context_.coder.plain_bytes();
    if (!is_mail) needs = comms_.advance();
    if (is_mail && is_open_to_mail()) has_more = mail_.advance();
    if (context_.coder.plain_bytes() != sent) mail_goes_first_ = !is_mail;
  }
  if (has_more) needs.wake_at = context_.now;
  return needs;
}

void Node::Parts::watch_stragglers() {
  // A driver's timers are a little late by themselves, and its work takes time.
  constexpr Duration kUsualLateness = std::chrono::milliseconds(5);
  StragglerWatch& watch = context_.stragglers;
  if (context_.now - kUsualLateness > wakes_at_) watch.on_late_wake(context_.now - wakes_at_);
  if (!watch.is_due(context_.now) || agreement_.member_state() != MemberState::member) return;
  const auto doing = [this](Slot slot) {
    using enum StragglerWatch::Doing;
    if (asked_[slot] == NodeRequest::leave) return leaving;
    return context_.holds_world || waits(slot) ? calling : computing;
  };
  const Duration since_save = context_.checkpoint_clock.age(context_.now).value_or(Duration());
  const auto word = watch.sample(
      {agreement_.map(), context_.epoch, context_.successes, context_.failures, doing, since_save},
      context_.now);
  if (context_.hangs) watch_for_hangs(*context_.hangs);
  if (agreement_.recovering()) return;
  if (word) agreement_.tell_neighbours(*word);
  if (config_.timeouts.retires_between_saves) retire_if_stalls_cost_more(since_save);
}

void Node::Parts::watch_for_hangs(HangWatch& watch) {
  const Map& map = agreement_.map();
  std::vector<HangWatch::OpenCall> calls = comms_.open_calls();
  for (Slot slot = 0; slot < asked_.size(); ++slot) {
    for (const MessageWait& wait : awaited_.of(slot, context_.now))
      calls.push_back({slot, wait.communicator});
  }
  const auto word = watch.sample({map, context_.successes, std::move(calls), asked_}, context_.now);
  if (word) agreement_.tell_neighbours(*word);
  const auto is_member = std::bind_front(&CommTable::has_member, &comms_);
  const std::optional<HangWatch::Hung> hung = word ? watch.hung_rank(map, is_member) : std::nullopt;
  if (!hung) return;
  context_.host.observe(
      {EventKind::hung_rank, context_.epoch, static_cast<std::uint64_t>(hung->rank),
       static_cast<std::uint64_t>(hung->silent_for / std::chrono::milliseconds(1))});
  context_.host.end_node(fmt::format(
      "rank {} has made no call for {:.3g} s while the others waited, which is over `rank-timeout`",
      hung->rank, std::chrono::duration<double>(hung->silent_for).count()));
}

// To go now loses the work since the last save, and nobody knows how far off the next is. So it
// goes once staying has cost as much, which loses at most twice what the better choice would.
// It needs a save of this attempt, or attempts could follow each other with no progress.
void Node::Parts::retire_if_stalls_cost_more(Duration since_save) {
  constexpr Duration kCostOfARestore = std::chrono::seconds(4);
  if (context_.stragglers.speed_by_stalls() >= config_.timeouts.retire_below) return;
  const Duration lost = context_.stragglers.stalled_since_save();
  if (lost < std::max(kCostOfARestore, since_save - lost)) return;
  const std::optional<NodeId> home = agreement_.map().holders().home_held_by(config_.node);
  if (!home || !can_do_without(agreement_.map(), config_.node)) return;
  if (!comms_.ask_for_turn_to_end()) return;
  context_.host.observe({EventKind::moved, context_.epoch, index(*home), kBetweenSaves,
                         static_cast<std::uint32_t>(Wish::retire)});
  context_.host.end_node(
      fmt::format("it keeps stalling, so `retire-below` takes {} from it before the next save",
                  context_.ranks.describe_ranks_from(*home)));
}

// A rank that computes slowly away from home may be slow by its own work. It would use up every
// spare, so it is left where it is.
Wish Node::Parts::wish() const {
  const Map& map = agreement_.map();
  const std::optional<NodeId> home = map.holders().home_held_by(config_.node);
  const auto is_too_slow = [&](double speed) { return speed < config_.timeouts.retire_below; };
  if (is_told_to_retire_ || is_too_slow(fraction(map.rates().of(config_.node))) ||
      is_too_slow(context_.stragglers.speed_by_stalls())) {
    return Wish::retire;
  }
  if (home == config_.node)
    return is_too_slow(context_.stragglers.speed()) ? Wish::retire : Wish::stay;
  return config_.keeps_checkpoints && may_go_home(map, config_.node) ? Wish::go_home : Wish::stay;
}

// A save has chosen this node by the map, and by which of its cuts work again. Only if there has
// been another map since must the node judge for itself, and more warily.
void Node::Parts::hand_over(Wish why) {
  const Map& map = agreement_.map();
  const bool choice_stands = why == Wish::go_home && agreement_.epoch() == told_wish_under_;
  if (agreement_.member_state() != MemberState::member || why == Wish::stay ||
      !(choice_stands || can_do_without(map, config_.node))) {
    return;
  }
  const std::optional<NodeId> home = map.holders().home_held_by(config_.node);
  const std::string ranks = home ? context_.ranks.describe_ranks_from(*home) : "no rank";
  const bool is_home_idle = home && map.live(*home) && !map.holders().home_held_by(*home);
  const std::string news =
      why == Wish::retire
          ? fmt::format("retires {}, and gives up {}",
                        is_told_to_retire_ ? "as it was told" : "by `retire-below`", ranks)
      : is_home_idle ? fmt::format("gives {} back to node {}", ranks, index(*home))
                     : fmt::format("gives up {}, to make room for its own", ranks);
  const Event event{EventKind::moved, context_.epoch, index(home.value_or(config_.node)),
                    why == Wish::retire ? home.has_value() : is_home_idle,
                    static_cast<std::uint32_t>(why)};
  const auto tell = [this, news, event] {
    context_.host.warn(news);
    context_.host.observe(event);
  };
  if (!home || context_.era == told_wish_in_) return agreement_.ask_to_leave(tell);
  // A map has just failed the save, so its ranks would return from that before there is another.
  tell();
  agreement_.retire(Error::moved);
}

void Node::Parts::end_if_code_differs() {
  const std::optional<std::string>& complaint = agreement_.code().complaint();
  if (!complaint) return;
  // The others would wait in vain for a restart that loads the same file.
  const bool is_needed =
      config_.keeps_checkpoints && !context_.came_back && !config_.first_map.holders().has_spares();
  is_needed ? context_.host.end_job(*complaint) : context_.host.end_node(*complaint);
}

void Node::Parts::take_events() {
  for (fabric::Arrival& event : inbox_) {
    context_.host.keep_in_touch();
    if (auto* packet = std::get_if<fabric::Packet>(&event.what)) {
      router_.receive(event.from, std::move(*packet));
    } else {
      router_.change(event.from, std::get<LinkChange>(event.what));
    }
  }
  inbox_.clear();
  for (auto& [slot, command] : commands_) {
    context_.host.keep_in_touch();
    obey(slot, std::move(command));
  }
  commands_.clear();
  while (std::optional<fabric::Arrival> arrival = router_.next_arrival()) {
    context_.host.keep_in_touch();
    auto* packet = std::get_if<fabric::Packet>(&arrival->what);
    if (packet && packet->kind >= fabric::Kind::control) {
      Mail::wants(*packet) ? mail_.on_packet(std::move(*packet))
                           : comms_.on_packet(std::move(*packet));
    } else {
      agreement_.on_arrival(*arrival);
      end_if_code_differs();
    }
  }
}

void Node::Parts::obey(Slot slot, Command&& command) {
  if (context_.hangs) context_.hangs->on_command(slot, command, context_.now);
  if (std::holds_alternative<RequestWait>(command)) return;
  if (auto* word = std::get_if<MessageWaits>(&command))
    return awaited_.hear(slot, std::move(*word), context_.now);
  if (auto* call = std::get_if<CollectiveArgs>(&command)) return issue(slot, std::move(*call));
  if (auto* post = std::get_if<Post>(&command)) return mail_.post(std::move(post->envelope));
  if (const auto* give_up = std::get_if<GiveUp>(&command)) {
    if (give_up->until_restore) mail_.give_up(give_up->communicator, slot, /*until_restore=*/true);
    return comms_.give_up(slot, *give_up);
  }
  if (const auto* met = std::get_if<Met>(&command)) return comms_.note_met(slot, *met);
  if (const auto* bulletin = std::get_if<BulletinPost>(&command)) {
    static_assert(BulletinPost::kLongest == membership::Bulletin::kLongest);
    return agreement_.spread({bulletin->text}, std::nullopt);
  }
  if (const auto* loaded = std::get_if<LoadedFiles>(&command)) {
    agreement_.note_loaded(loaded->files);
    return end_if_code_differs();
  }
  if (const auto* blocked = std::get_if<Blocked>(&command)) {
    return comms_.note_blocked(slot, blocked->subgroup);
  }
  if (const auto* offer = std::get_if<OfferToLeave>(&command)) return leave(slot, offer->era);
  if (auto* keepers = std::get_if<DigestKeepers>(&command))
    return comms_.set_keepers(slot, std::move(*keepers));
  if (auto* outlook = std::get_if<ReplayOutlook>(&command))
    return context_.replay_log.on_outlook(slot, std::move(*outlook));
  if (const auto* begun = std::get_if<TimestepBegun>(&command))
    return note_timestep(context_, agreement_.map(), *begun);
  if (auto* wish = std::get_if<GoBack>(&command)) return comms_.go_back(std::move(*wish));
  if (std::holds_alternative<Withdraw>(command)) return comms_.withdraw(slot);
  if (const auto* redone = std::get_if<Redone>(&command)) return comms_.end_redo(slot, *redone);
  if (std::holds_alternative<RestoreNames>(command)) {
    mail_.on_restore(slot);
    return comms_.restore_names(slot);
  }
  if (const auto* lead = std::get_if<Ahead>(&command)) return comms_.note_lead(slot, *lead);
  on_ask(slot, std::get<NodeRequest>(command));
}

void Node::Parts::issue(Slot slot, CollectiveArgs&& call) {
  if (call.body) return mail_.open_body(slot, std::move(call));
  if (call.goes_back_to != 0) mail_.on_restore(slot);
  if (call.mail.has_later_one && call.refusal.empty())
    call.refusal = "a message that was sent after this save has been received before it";
  comms_.issue(slot, std::move(call));
}

void Node::Parts::on_ask(Slot slot, NodeRequest ask) {
  if (ask == NodeRequest::statistics) {
    told_wish_under_ = agreement_.epoch();
    told_wish_in_ = context_.era;
    return context_.host.notify(slot, counted());
  }
  if (ask == NodeRequest::hand_over) return hand_over(wish());
  // A rank does not compute in a save, so by its end it may no longer seem slow.
  if (ask == NodeRequest::hand_over_and_retire) return hand_over(Wish::retire);
  if (ask == NodeRequest::retire_in_next_save) {
    is_told_to_retire_ = true;
    return;
  }
  if (ask == NodeRequest::retire) {
    if (agreement_.member_state() == MemberState::member) agreement_.retire();
    return;
  }
  if (ask == NodeRequest::leave) return leave(slot, std::nullopt);
  asked_[slot] = ask;
}

void Node::Parts::leave(Slot slot, std::optional<Era> only_in) {
  if (std::exchange(asked_[slot], NodeRequest::leave) != NodeRequest::leave)
    context_.host.observe({EventKind::leaving, agreement_.epoch(), slot});
  comms_.give_up_all(slot, only_in);
}

void Node::Parts::see_to_life() {
  if (comms_.job_is_over()) return see_to_end();
  if (comms_.ending() == CommTable::Ending::others_go_on ||
      (all_asked(NodeRequest::leave) && hopeless())) {
    agreement_.retire();
    return finish("");
  }
  if (is_told_to_retire_ && awaits_ranks() && !agreement_.recovering()) hand_over(Wish::retire);
  const MemberState standing = agreement_.member_state();
  if (standing == MemberState::joiner && agreement_.first_map_is_impossible()) {
    return finish(fmt::format("every way to {} refuses calls, after a death or for a firewall",
                              name_some(agreement_.missing(), config_.first_map.shape())));
  }
  if (standing == MemberState::joiner &&
      context_.awake - joining_since_ >= config_.timeouts.start) {
    return finish(why_not_admitted());
  }
  if (standing == MemberState::retired && awaits_ranks()) {
    if (comms_.why_out() == Error::evicted) return rejoin();
    if (comms_.why_out() == Error::moved) return finish("this spare has been retired");
    return finish("this spare has reached no majority of the job's nodes for `isolation-timeout`");
  }
  if (standing != MemberState::retired ||
      std::ranges::count(asked_, std::optional<NodeRequest>()) > 0)
    return;
  if (!all_asked(NodeRequest::rejoin)) return finish("another rank of this node has left");
  // It could be given another rank, and go on with the state of its old one.
  if (has_spares()) {
    return finish(
        "in a job with spares, a process that was left out or moved has lost its rank. It must "
        "end, and its "
        "node be restarted as a spare");
  }
  rejoin();
}

void Node::Parts::rejoin() {
  std::ranges::fill(asked_, std::nullopt);
  joining_since_ = context_.awake;
  agreement_.rejoin();
}

// All can have left without a node that has not asked to only by having left it out. Its ranks are
// told so as usual, and may then leave or try to rejoin.
void Node::Parts::see_to_end() {
  agreement_.say_farewell();
  if (comms_.ending() == CommTable::Ending::all_left && comms_.has_held_ranks() &&
      agreement_.member_state() != MemberState::joiner &&
      std::ranges::count(asked_, std::optional<NodeRequest>()) > 0) {
    return agreement_.retire();
  }
  if (!agreement_.neighbours().awaits_farewells()) finish("the job has ended");
}

// A node that is leaving still routes and votes for the others, for as long as there are others.
// It waits for a majority as long as any node does, since the missing may only be paused.
bool Node::Parts::hopeless() const {
  return comms_.frozen_since() && std::ranges::all_of(kDirections, [&](Direction link) {
           // A link that the map has cut may have healed.
           const std::optional<NodeId> neighbour = config_.first_map.across(config_.node, link);
           return !neighbour || !agreement_.map().live(*neighbour) ||
                  agreement_.neighbours().state(link) == membership::LinkState::gone;
         });
}

bool Node::Parts::needs_majority() const {
  if (agreement_.member_state() != MemberState::member)
    return agreement_.member_state() == MemberState::joiner;
  for (Slot slot = 0; slot < asked_.size() && !awaits_ranks(); ++slot) {
    if (asked_[slot] != NodeRequest::leave && !waits(slot)) return false;
  }
  return agreement_.lacks_majority();
}

std::string Node::Parts::why_not_admitted() const {
  const double seconds = std::chrono::duration<double>(config_.timeouts.start).count();
  const std::string missing = name_some(agreement_.missing(), config_.first_map.shape());
  if (agreement_.epoch() == Epoch{} && !missing.empty()) {
    return fmt::format(
        "after {:g} s, the first map still lacks {}: start what is missing, or declare it dead",
        seconds, missing);
  }
  return fmt::format("after {:g} s, no majority of the job's nodes has been reached", seconds);
}

void Node::Parts::finish(const std::string& refusal) {
  finished_ = true;
  const bool joining = agreement_.member_state() == MemberState::joiner || !comms_.has_held_ranks();
  const bool was_not_needed =
      awaits_ranks() && (comms_.job_is_over() || comms_.why_out() == Error::moved);
  comms_.evict(Error::evicted);
  router_.close();
  for (Slot slot = 0; slot < asked_.size(); ++slot) {
    const bool refused = joining || asked_[slot] == NodeRequest::rejoin;
    context_.host.notify(slot, refused ? Notice(Refused{refusal, was_not_needed}) : Notice(Left{}));
  }
}

SlowdownReporter::Measured Node::Parts::measured() const {
  const membership::Neighbours& neighbours = agreement_.neighbours();
  return {config_.emulated ? config_.speed.bytes_per_second : neighbours.full_rate(),
          neighbours.slow_machine_rate()};
}

NodeCounters::LinkCount Node::Parts::count_of(Direction link) const {
  NodeCounters::LinkCount count{router_.counters(link)};
  count.health = agreement_.neighbours().health(link);
  count.slow_bytes_per_second = static_cast<std::uint64_t>(agreement_.neighbours().slow_rate(link));
  return count;
}

NodeCounters Node::Parts::counted() const {
  NodeCounters counted{.emulated = config_.emulated,
                       .relayed_bytes = router_.relayed_bytes(),
                       .resent_bytes = context_.resent_bytes,
                       .plain_bytes = context_.coder.plain_bytes(),
                       .sent_bytes = context_.coder.sent_bytes(),
                       .reruns = context_.reruns,
                       .maps = comms_.recent_maps(),
                       .cuts = comms_.cuts(),
                       .dead = comms_.dead(),
                       .moves = context_.ranks.holders().moves(),
                       .listeners = comms_.listeners(),
                       .port_time_lost = router_.port_time_lost(),
                       .bulletins = agreement_.bulletins(),
                       .wish = wish(),
                       .why_not_replayed = context_.replay_log.why_last_was_not_replayed()};
  for (const auto& [listener, room] : context_.rooms_of_listeners)
    counted.room_of_listeners = std::min(counted.room_of_listeners, room);
  for (const Direction link : kDirections) {
    counted.links.push_back(count_of(link));
    if (agreement_.neighbours().up(link)) counted.working_links |= 1U << index(link);
  }
  return counted;
}

std::vector<Status::AwaitedMessage> Node::Parts::awaited_messages() const {
  std::vector<Status::AwaitedMessage> all;
  for (Slot slot = 0; slot < asked_.size(); ++slot) {
    const std::optional<Rank> rank = context_.ranks.rank_of({config_.node, slot});
    const Duration waited = awaited_.waited(slot, context_.now);
    if (!rank || waited < MessageWaits::kPatience) continue;
    for (const MessageWait& wait : awaited_.of(slot, context_.now))
      all.push_back({*rank, wait, waited});
  }
  return all;
}

Status Node::Parts::status() const {
  const Map& map = agreement_.map();
  Status status{
      .node = config_.node,
      .emulated = config_.emulated,
      .epoch = agreement_.epoch(),
      .called_under = context_.called_under,
      .member = agreement_.member_state() == MemberState::member,
      .takes_part = comms_.has_held_ranks() && (!context_.came_back || context_.successes > 0),
      .recovering = agreement_.recovering(),
      .needs_majority = needs_majority(),
      .leaving = all_asked(NodeRequest::leave),
      .cuts = map.cuts(),
      .rates = map.rates(),
      .moves = map.holders().moves(),
      .wish = wish(),
      .slow_rank = context_.stragglers.slow_rank(),
      .checkpoint_age = context_.checkpoint_clock.age(context_.now),
      .behind = context_.checkpoint_clock.most_behind(context_.now),
      .replay = context_.replay_log.status(context_.now),
      .weaknesses = context_.slowdown_reporter.status(),
      .communicators = comms_.status(),
      .messages = awaited_messages(),
      .successes = context_.successes,
      .failures = context_.failures,
      .relayed_bytes = router_.relayed_bytes(),
      .resent_bytes = context_.resent_bytes,
      .plain_bytes = context_.coder.plain_bytes(),
      .sent_bytes = context_.coder.sent_bytes(),
      .port_time_lost = router_.port_time_lost()};
  status.dead = map.dead_nodes();
  status.unreached_until_repair = agreement_.unreached_until_repair();
  status.replay.heard_since = context_.heard.since();
  for (const auto& [slot, keepers] : context_.digest_keepers)
    status.replay.keepers.push_back(keepers.keeper);
  status.replay.record_bytes = context_.heard.bytes();
  const membership::Neighbours& neighbours = agreement_.neighbours();
  for (const Direction link : kDirections) {
    if (const auto node = map.shape().neighbour(config_.node, link)) {
      status.neighbours.push_back(
          {*node, neighbours.up(link), neighbours.silent_for(link), count_of(link)});
    }
  }
  return status;
}

void Node::Parts::list_working_set(base::WorkingSet& set) const {
  set.add(config_.first_map.holders(), config_.speed);
  set.add(config_.merges_wake_ups);
  if (config_.merges_wake_ups) set.add(timers_);
  set.add(inbox_, finished_);
  set.add_items(inbox_);
  context_.list_working_set(set);
  router_.list_working_set(set);
  agreement_.list_working_set(set);
  set.add_items(asked_);
  comms_.list_working_set(set);
  mail_.list_working_set(set);
}

Node::Node(NodeConfig config, Host& host, Time now)
    : parts_(std::make_unique<Parts>(std::move(config), host, now)) {}
Node::~Node() = default;

void Node::connected(Direction direction) { parts_->arrive({direction, LinkChange::connected}); }
void Node::disconnected(Direction direction) {
  parts_->arrive({direction, LinkChange::disconnected});
}
void Node::reachable(Direction direction) { parts_->arrive({direction, LinkChange::reachable}); }
void Node::stalled(Direction direction) { parts_->arrive({direction, LinkChange::stalled}); }
void Node::neighbour_runs(Direction direction) { parts_->arrive({direction, LinkChange::runs}); }
void Node::gone(Direction direction) { parts_->arrive({direction, LinkChange::gone}); }
void Node::receive(Direction direction, fabric::Packet packet) {
  parts_->arrive({direction, std::move(packet)});
}
void Node::command(Slot slot, Command&& command) { parts_->command(slot, std::move(command)); }
Time Node::advance(Time now) { return parts_->advance(now); }
bool Node::finished() const { return parts_->finished(); }
Status Node::status() const { return parts_->status(); }
std::uint64_t Node::map_nonce() const { return parts_->map_nonce(); }
void Node::showed_life(Time now) { parts_->showed_life(now); }
Epoch Node::left_out_by(Direction link) const { return parts_->left_out_by(link); }
void Node::list_working_set(base::WorkingSet& set) const { parts_->list_working_set(set); }
void Node::set_port_share(double share_of_bandwidth) {
  parts_->router().set_port_share(share_of_bandwidth);
}
void Node::set_link_share(Direction direction, double share_of_bandwidth) {
  parts_->router().set_link_share(direction, share_of_bandwidth);
}

}  // namespace gridcast::engine
