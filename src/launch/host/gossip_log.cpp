#include "launch/host/gossip_log.hpp"

namespace gridcast::launch {
namespace {

using run_messages::Any;
using run_messages::Farewell;
using run_messages::Invitation;
using run_messages::Offer;
using run_messages::Refusal;

constexpr Pace kPace{.beat_ticks = 10, .silent_ticks_to_close = 100};
constexpr std::int64_t kReplacedTicks = 40;
constexpr std::size_t kInReachTicks = 50;
constexpr std::int64_t kLostTicks = 300;

}  // namespace

GossipLog::GossipLog(PeerNetwork& network, const JobLayout& layout, std::uint64_t life,
                     std::string variables, std::function<void()> has_lines)
    : Gossip(network, layout.machines.size(), layout.self, kPace, std::move(variables)),
      layout_(layout),
      life_(life),
      has_lines_(std::move(has_lines)),
      found_nobody_at_(layout.machines.size()) {}

void GossipLog::note_hang_up(std::size_t called, const PeerConnection& connection) {
  if (connection.found_nobody()) found_nobody_at_[called] = ticks_;
  if (connection.found_nobody() && finishing_since_) need_no_more_.insert(statuses_[called].life);
}

bool GossipLog::of_this_run(const Peer& peer) const {
  if (!peer.who || peer.who->run != run_) return false;
  return run_ != RunId::none || (layout_.rejoin == RunId::none && peer.who->rejoin == RunId::none &&
                                 peer.who->schedulers_job == layout_.schedulers_job);
}

bool GossipLog::is_of_this_gathering(const Peer& peer) const {
  // Any launcher of a named run may found with any other.
  if (statuses_[self_].named.command != 0) return !finishing_since_;
  const auto agree = [](const LauncherStatus& one, const LauncherStatus& other) {
    return one.beat == 0 || other.beat == 0 || one.life == other.life;
  };
  if (finishing_since_ || !std::ranges::equal(statuses_, peer.heard, agree)) return false;
  // A gathering that has failed does not drag down a founder that had no part in it.
  const bool have_met =
      peer.heard[self_].beat > 0 || (peer.who && statuses_[peer.who->machine].beat > 0);
  return have_met || std::ranges::none_of(peer.heard, &LauncherStatus::left);
}

// A host that has lost its place to a standby may not know it yet.
bool GossipLog::is_displaced(const Introduction& who) const {
  return !layout_.pool.empty() && who.host != layout_.machines[who.machine].host;
}

void GossipLog::hang_up_on(std::size_t machine) {
  for (auto& peer : peers_) {
    if (peer.called == machine || (peer.who && is_displaced(*peer.who))) peer.connection->close();
  }
}

void GossipLog::enter(RunId run, Time began) {
  run_ = run;
  began_ = began;
  for (auto& peer : peers_) {
    peer.introduction_due = true;
    peer.refusal.reset();
    start_afresh(peer);
    peer.connection->wake();
  }
}

bool GossipLog::came_back() const {
  if (offer_) return offer_->founders[self_] != life_;
  return run_ != RunId::none && run_ == layout_.rejoin;
}

const HeardOffer* GossipLog::newest_offer() const {
  const HeardOffer* newest = nullptr;
  for (auto& peer : peers_) {
    if (!peer.offer || of_this_run(peer) || !peer.connection->open()) continue;
    if (newest == nullptr || peer.offer->offer.attempt > newest->offer.attempt)
      newest = &*peer.offer;
  }
  return newest;
}

void GossipLog::enter_attempt(const AttemptOffer& offer, Time began) {
  for (std::size_t machine = 0; machine < statuses_.size(); ++machine) {
    if (machine == self_) continue;
    replace(machine, offer.founders[machine] == 0 ? LauncherStatus{.beat = 1, .left = true}
                                                  : LauncherStatus());
    heard_at_[machine] = ticks_;
  }
  offer_ = offer;
  enter(static_cast<RunId>(offer.attempt.nonce), began);
}

void GossipLog::amend_offer(bool admits, storage::RunState state) {
  if (offer_->admits == admits && offer_->state == state) return;
  offer_->admits = admits;
  offer_->state = state;
  for (auto& peer : peers_) {
    peer.offer_due = true;
    peer.connection->wake();
  }
}

// What one end said while the other was of another run has been dropped.
void GossipLog::start_afresh(Peer& peer) const {
  peer.holds.clear();
  peer.down_tree.clear();
  peer.caught_up = peer.catch_up_to = 0;
  forget_rows(peer);
  peer.farewell_said = false;
}

// What may differ from machine to machine must not from life to life of one. But a standby is
// another machine.
std::string GossipLog::objection(const Identity& returning, const Identity& former) const {
  if (returning.job == former.job && returning.command_here != former.command_here &&
      layout_.pool.empty())
    return "it had another program or other arguments here";
  return variables().explain(returning, former, "those of the run");
}

std::string GossipLog::refusal() const {
  if (layout_.machines.size() == 1) return "a job on one machine ends with its launcher";
  std::map<std::size_t, RunId> others;
  for (auto& peer : peers_) {
    if (const std::optional<Refusal>& refusal = peer.refusal) {
      const std::string why = objection(statuses_[self_].identity, refusal->former);
      return why.empty() ? "it is being stopped" : why;
    }
    if (!peer.who || peer.who->run == RunId::none) continue;
    if (peer.who->run == layout_.rejoin) return "";
    if (peer.called) others[*peer.called] = peer.who->run;
  }
  if (others.size() < to_call_.size()) return "";
  return "the other machines are of run " + run_text(others.begin()->second);
}

std::map<RunId, std::size_t> GossipLog::runs_of_peers() const {
  std::map<RunId, std::size_t> runs;
  for (auto& peer : peers_) {
    if (peer.who && peer.who->run != RunId::none) runs.emplace(peer.who->run, peer.who->machine);
  }
  return runs;
}

void GossipLog::take(Peer& from, Any& message) {
  std::visit([&](auto& held) { hear(from, held); }, message);
}

void GossipLog::hear(Peer& from, const Introduction& who) {
  if (who.machine >= statuses_.size() || is_displaced(who)) return from.connection->close();
  from.who = who;
  start_afresh(from);
}

void GossipLog::hear(Peer& /*from*/, const Invitation& invitation) {
  if (run_ == RunId::none && invitation.run == layout_.rejoin && !finishing_since_)
    enter(invitation.run, now_ - invitation.age);
}

void GossipLog::hear(Peer& from, const Offer& offer) const {
  if (from.who && from.who->schedulers_job == layout_.schedulers_job &&
      offer.offer.founders.size() == statuses_.size()) {
    from.offer = {offer.offer, now_ - offer.age};
  }
}

void GossipLog::hear(Peer& from, Farewell farewell) {
  if (!of_this_run(from)) return;
  from.farewell_answer_due = from.farewell_answer_due || !farewell.is_answer;
  from.rows_are_due = from.rows_are_due || !farewell.is_answer;  // For its echo.
  need_no_more_.insert(from.who->life);
}

std::optional<GossipLog::Message> GossipLog::next_for(Peer& peer) {
  if (std::exchange(peer.introduction_due, false)) {
    const LauncherStatus& mine = statuses_[self_];
    return Any(Introduction{self_, life_, run_, layout_.rejoin, layout_.schedulers_job,
                            mine.identity, mine.port, layout_.machines[self_].host});
  }
  // One that has just come back itself may not have heard yet what that machine had run.
  if (run_ != RunId::none && peer.who && peer.who->run == RunId::none && peer.who->rejoin == run_ &&
      statuses_[peer.who->machine].beat > 0 && !peer.invited && !peer.refusal &&
      !finishing_since_) {
    const Identity& former = statuses_[peer.who->machine].identity;
    if (!objection(peer.who->identity, former).empty() ||
        std::ranges::any_of(statuses_, &LauncherStatus::stopped)) {
      return Any(peer.refusal.emplace(Refusal{former}));
    }
    peer.invited = true;
    return Any(Invitation{run_, now_ - began_});
  }
  if (offer_ && !of_this_run(peer) && std::exchange(peer.offer_due, false))
    return Any(Offer{*offer_, now_ - began_});
  if (!of_this_run(peer)) return std::nullopt;
  if ((peer.rows_are_due && has_untold_change(peer)) || finishing_since_)
    peer.catch_up_to = log_.size();
  if (std::optional<Entry> entry = next_entry_for(peer)) return Any(std::move(*entry));
  if (std::exchange(peer.holdings_due, false)) return Any(next_number_);
  if (peer.rows_are_due) return Gossip::next_for(peer);
  if (std::exchange(peer.farewell_answer_due, false)) return Any(Farewell{.is_answer = true});
  if (finishing_since_ && !std::exchange(peer.farewell_said, true)) return Any(Farewell{});
  return std::nullopt;
}

std::optional<GossipLog::Entry> GossipLog::next_entry_for(Peer& peer) {
  while (peer.caught_up < peer.catch_up_to || !peer.down_tree.empty()) {
    const bool catching_up = peer.caught_up < peer.catch_up_to;
    const Entry& entry = log_[catching_up ? peer.caught_up++ : peer.down_tree.front()];
    if (!catching_up) peer.down_tree.pop_front();
    std::uint64_t& held = peer.holds[entry.life];
    if (entry.number < held) continue;
    // After a gap it may drop the entry, so it is not known to hold it.
    if (entry.number == held) ++held;
    return entry;
  }
  return std::nullopt;
}

// Counted from the publisher, launcher d passes an entry to d + s, for each power of two s above d.
bool GossipLog::is_below(const Peer& peer, std::size_t publisher) const {
  if (!peer.called) return false;
  const std::size_t count = layout_.machines.size();
  const std::size_t own = (self_ + count - publisher) % count;
  const std::size_t step = (*peer.called + count - self_) % count;
  return step > own && own + step < count;
}

void GossipLog::publish(std::string line) {
  append({self_, life_, next_number_[life_], std::move(line)});
}

void GossipLog::hear(Peer& from, Entry& entry) {
  if (!of_this_run(from) || entry.machine >= statuses_.size()) return;
  from.holds[entry.life] = std::max(from.holds[entry.life], entry.number + 1);
  if (entry.number < next_number_[entry.life]) ++repeats_;
  if (entry.number == next_number_[entry.life]) append(std::move(entry));
}

void GossipLog::hear(Peer& from, const run_messages::Holdings& theirs) {
  if (!of_this_run(from)) return;
  for (const auto& [life, count] : theirs) from.holds[life] = std::max(from.holds[life], count);
  from.catch_up_to = log_.size();
}

void GossipLog::append(Entry entry) {
  ++next_number_[entry.life];
  log_.push_back(std::move(entry));
  for (auto& peer : peers_) {
    if (of_this_run(peer) && is_below(peer, log_.back().machine)) {
      peer.down_tree.push_back(log_.size() - 1);
    }
    peer.connection->wake();
  }
  if (delivered_ + 1 == log_.size()) has_lines_();
}

void GossipLog::deliver(const Listener& listener) {
  for (; delivered_ < log_.size(); ++delivered_) {
    listener(log_[delivered_].machine, log_[delivered_].line);
  }
  if (statuses_.size() > 1) return;
  log_.clear();
  delivered_ = 0;
}

bool GossipLog::believes(Peer& from) {
  if (!of_this_run(from) || (run_ == RunId::none && !is_of_this_gathering(from))) return false;
  const std::vector<LauncherStatus>& theirs = from.heard;
  const auto gave_up = [this](const LauncherStatus& it) {
    return std::ranges::count(it.ended_without, self_) > 0;
  };
  const LauncherStatus& echo = theirs[self_];
  was_given_up_ = was_given_up_ ||
                  ((thawed_at_ > 0 || has_just_thawed()) && std::ranges::any_of(theirs, gave_up));
  echoed_idle_ = echoed_idle_ || (echo.life == life_ && echo.idle && !has_just_thawed());
  std::erase_if(gone_since_thaw_, [&](std::size_t at) {
    return theirs[at].beat > statuses_[at].beat && theirs[at].life != statuses_[at].life;
  });
  return true;
}

bool GossipLog::is_in_reach(std::size_t machine) const {
  const LauncherStatus& status = statuses_[machine];
  return status.beat > 0 && !status.left && silent_ticks(machine) < kInReachTicks;
}

bool GossipLog::lost(std::size_t machine) const {
  return machine != self_ && (statuses_[machine].left ||
                              finishing_since_.value_or(ticks_) > heard_at_[machine] + kLostTicks);
}

// A launcher holds its port for as long as it has any process.
bool GossipLog::vacant(std::size_t machine) const {
  const auto replaces_it = [&](const auto& peer) {
    return peer.who && peer.who->machine == machine && !of_this_run(peer) && !peer.invited &&
           !was_there(*peer.who) && peer.who->port == statuses_[machine].port;
  };
  return statuses_[machine].left ||
         (silent_ticks(machine) > kReplacedTicks && std::ranges::any_of(peers_, replaces_it));
}

bool GossipLog::port_is_closed(std::size_t machine) const {
  return found_nobody_at_[machine] > heard_at_[machine] + kReplacedTicks;
}

bool GossipLog::has_gone(std::size_t machine) const {
  const LauncherStatus& founder = statuses_[machine];
  const auto replaces_it = [&](const auto& peer) {
    // The connection to its predecessor may linger.
    return peer.connection->open() && peer.who && peer.who->machine == machine &&
           peer.who->run == RunId::none && !was_there(*peer.who);
  };
  return machine != self_ && founder.beat > 0 &&
         (founder.left || port_is_closed(machine) || std::ranges::any_of(peers_, replaces_it));
}

bool GossipLog::has_another_schedulers_job(std::size_t machine) const {
  return std::ranges::any_of(peers_, [&](const auto& peer) {
    return peer.who && peer.who->machine == machine &&
           peer.who->schedulers_job != layout_.schedulers_job;
  });
}

bool GossipLog::has_just_thawed() const {
  return now_ - kTick * (kLostTicks - 2 * kPace.beat_ticks) > ticked_at_ && !echoed_idle_ &&
         run_ != RunId::none;
}

void GossipLog::note_freeze() {
  if (has_just_thawed()) {
    thawed_at_ = ticks_;
    for (std::size_t machine = 0; machine < layout_.machines.size(); ++machine) {
      if (machine != self_ && !lost(machine)) unheard_since_thaw_[machine] = 0;
    }
  }
  ticked_at_ = now_;
  for (auto& [machine, first_news] : unheard_since_thaw_) {
    if (first_news == 0 && heard_at_[machine] >= thawed_at_) first_news = heard_at_[machine];
    if (found_nobody_at_[machine] >= first_news) first_news = 0;
  }
  std::erase_if(unheard_since_thaw_, [this](const auto& unheard) {
    const auto [machine, first_news] = unheard;
    const LauncherStatus& other = statuses_[machine];
    // What comes at first may have waited in a socket, or in another launcher that was frozen.
    const bool is_heard = first_news > 0 && heard_at_[machine] > first_news + 2 * kPace.beat_ticks;
    if (other.saw_the_end || other.left || is_heard) return true;
    const bool has_gone = lost(machine) || port_is_closed(machine);
    if (has_gone) gone_since_thaw_.insert(machine);
    return has_gone;
  });
}

bool GossipLog::was_given_up() const {
  // Its last word may come after it is found gone.
  const auto has_ended_unheard = [this](std::size_t machine) {
    const LauncherStatus& other = statuses_[machine];
    return other.idle && !other.saw_the_end && !other.left;
  };
  return was_given_up_ || std::ranges::any_of(gone_since_thaw_, has_ended_unheard);
}

bool GossipLog::goes_on() {
  note_freeze();
  if (finishing_since_ && !hanging_up_) hang_up_once_heard();
  if (const std::int64_t next = ticks_ + 1; next % kPace.beat_ticks == 0 && !peers_.empty())
    std::next(peers_.begin(), next / kPace.beat_ticks % std::ssize(peers_))->holdings_due = true;
  return !hanging_up_;
}

void GossipLog::finish() {
  finishing_since_ = ticks_;
  spread();
}

void GossipLog::hang_up_once_heard() {
  const auto awaited = [this](std::size_t machine) {
    const LauncherStatus& other = statuses_[machine];
    return other.beat > 0 && !lost(machine) && !vacant(machine) &&
           !need_no_more_.contains(other.life);
  };
  if (std::ranges::any_of(to_call_, awaited)) return;
  hanging_up_ = true;
  network_.stop_listening();
  for (auto& peer : peers_) {
    of_this_run(peer) ? peer.connection->finish() : peer.connection->close();
  }
  drop_closed_peers();
}

}  // namespace gridcast::launch
