// What makes a rank's messages fail, and what they do to saves. rank_mail.hpp has the rules.
#include <algorithm>

#include "client/rank_mail.hpp"

namespace gridcast::client {

RankMail::Box& RankMail::open_box(const std::shared_ptr<CommStatus>& status) {
  const CommIdentity& communicator = *status->identity;
  Box& box = box_of(communicator.id);
  if (box.identity == status->identity) return box;
  box.status = status;
  box.identity = status->identity;
  for (Rank rank = 0; rank < std::ssize(communicator.roster); ++rank)
    box.ranks[communicator.roster[rank]] = rank;
  if (!has_eras_) box.life = std::max(box.life, communicator.first_life);
  sort_again(box);
  return box;
}

// A message for one that has been forgotten is kept, like one for a split that is under way.
void RankMail::give_up(engine::CommunicatorId communicator) {
  constexpr std::size_t kRemembered = 1024;
  if (given_up_.size() == kRemembered) given_up_.pop_front();
  given_up_.emplace_back(communicator, mark());
  const auto box = boxes_.find(communicator);
  if (box == boxes_.end()) return;
  begin_life(box->second, engine::kNoLife);
  boxes_.erase(box);
}

bool RankMail::was_given_up(const Envelope& envelope) const {
  return std::ranges::any_of(given_up_, [&envelope](const auto& entry) {
    return entry.first == envelope.communicator && envelope.saves <= entry.second;
  });
}

void RankMail::close(const std::shared_ptr<CommStatus>& status) {
  Box& box = open_box(status);
  box.is_closed = true;
  begin_life(box, box.life);
}

void RankMail::note_if_told(const PendingCall& collective) {
  if (!collective.is_told || collective.report.is_provisional()) return;
  collective.status->told = std::max(collective.status->told, collective.report.sequence + 1);
}

std::optional<engine::Finished> RankMail::failure_of(Box& box, const CommStatus& status) {
  const int incarnation = status.identity->incarnation;
  if (parts_.endings.is_over(incarnation)) return {{.error = parts_.endings.of(incarnation)}};
  if (parts_.standing.ended) return {{.error = Error::evicted}};
  if (parts_.numbering.needs_restore()) return {{.error = Error::restore_needed}};
  const Sequence had = std::max(status.told, status.identity->first_life);
  while (!box.changes.empty() && box.changes.front().life <= had) box.changes.pop_front();
  if (!box.changes.empty()) {
    const engine::NewLife& change = box.changes.front();
    return {{.error = change.error, .left = change.left, .came = change.came}};
  }
  if (status.is_closed) return {{.error = Error::refused, .reason = "its communicator is closed"}};
  return std::nullopt;
}

bool RankMail::is_doomed(const PendingMessage& message) {
  return message.stage == Stage::at_node && failure_of(box_of(message), *message.status);
}

void RankMail::hear_in_passing(const engine::Notice& notice) {
  if (const auto* const welcome = std::get_if<engine::Admitted>(&notice)) {
    const engine::Opened& world = welcome->communicators.front();
    admitted_in_ = parts_.standing.incarnation;
    self_ = world.rank;
    slots_ = welcome->ranks_per_node;
    world_size_ = welcome->ranks().size();
    credit_.begin(world_size_, world.next);
    note_world_life(world.next);
  } else if (std::holds_alternative<engine::NewEra>(notice)) {
    has_eras_ = true;
  }
}

void RankMail::hear_of(engine::NewLife&& change) {
  if (change.life == engine::kNoLife) {
    // The rank may have ended that incarnation by itself, and asked for the next.
    parts_.endings.note(admitted_in_, change.error);
    return keep_up();
  }
  if (change.error == Error::restore_needed) return;  // NewEra has said so.
  if (change.communicator == engine::CommunicatorId::world) {
    for (const Rank rank : united(change.left, change.came).expand())
      credit_.renew(rank, change.life);
    note_world_life(change.life);
  }
  fail_untold({.error = change.error, .left = change.left, .came = change.came},
              change.communicator);
  Box& box = box_of(change.communicator);
  const engine::Life life = box.changes.emplace_back(std::move(change)).life;
  begin_life(box, life);
}

void RankMail::keep_up() noexcept {
  const bool has_ended = parts_.standing.ended;
  if (has_ended || endings_heard_ != parts_.endings.count()) {
    endings_heard_ = parts_.endings.count();
    // The job's end, or the rank's own leaving, takes back nothing that has been done.
    if (!parts_.endings.end_of_job() && !parts_.standing.leaving)
      fail_untold(
          {.error = endings_heard_ > 0 ? parts_.endings.of(endings_heard_ - 1) : Error::evicted});
    for (auto& [id, box] : boxes_) fail_open_messages(box);
    // The next incarnation's messages may come before its admission does.
    for (auto& [id, box] : boxes_) {
      box = {.life = box.life, .open = box.open};
    }
    given_up_.clear();
    begin_count();
  }
  if (era_ == parts_.numbering.news().era) return;
  era_ = parts_.numbering.news().era;
  fail_untold({.error = Error::restore_needed});
  begin_count();
  credit_.begin(world_size_, engine::first_number_of(era_));
  for (auto& [id, box] : boxes_) begin_life(box, engine::first_number_of(era_));
}

void RankMail::begin_life(Box& box, engine::Life life) {
  if (life > box.life) box.sent_to_self = 0;  // An offer of an ended life may never come.
  if (life > box.life && life != engine::kNoLife) balance_ -= std::exchange(box.balance, 0);
  box.life = std::max(box.life, life);
  fail_open_messages(box);
  sort_again(box);
}

// The node gives those that it has an outcome, once it has let go of their buffers.
void RankMail::fail_open_messages(Box& box) {
  if (box.open == 0) return;
  std::vector<PendingMessage*> open = box.matcher.take_all_receives();
  for (const auto& [number, message] : under_way_) {
    if (&box_of(*message) == &box && (message->stage != Stage::at_node || parts_.standing.ended))
      open.push_back(message);
  }
  for (PendingMessage* const message : open) {
    const engine::Finished ended{.error = Error::evicted};
    conclude(*message, failure_of(box, *message->status).value_or(ended));
  }
}

// These had an outcome, but the program has not asked for it.
void RankMail::fail_untold(const engine::Finished& how,
                           std::optional<engine::CommunicatorId> only_on) {
  for (std::size_t at = untold_.size(); at-- > 0;) {
    PendingMessage& message = *untold_[at];
    if (only_on && message.report.identity->id != *only_on) continue;
    strike_off(message);
    fail(message, how);
    message.has_message = false;
    message.outcome = std::make_shared<OutcomeData>(message.report);
  }
}

// For when the box has no open receive, and something has changed what its messages are worth.
void RankMail::sort_again(Box& box) {
  box.watched.clear();
  box.gone.clear();
  box.members_gone = 0;
  std::list<Envelope> all = box.matcher.take_all_messages();
  std::ranges::move(std::exchange(box.early, {}), std::back_inserter(all));
  for (Envelope& envelope : all) take_in(box, std::move(envelope), {});
}

bool RankMail::has_no_peer(const Box& box, PendingMessage& message) {
  if (message.peer == any_rank) return false;
  const std::vector<Rank>& members = *message.status->members;
  const bool is_absent = std::ssize(members) < box.identity->size &&
                         !std::ranges::binary_search(members, message.report.peer);
  if (!is_absent && !box.gone.contains(message.peer)) return false;
  conclude(message, {.error = Error::mismatch, .reason = is_absent ? "that rank is absent" : ""});
  return true;
}

void RankMail::watch(Box& box, Rank peer) {
  if (peer == self_ || !box.watched.insert(peer).second) return;
  post({.kind = Envelope::Kind::watch,
        .communicator = box.identity->id,
        .life = box.life,
        .from = self_,
        .to = peer,
        .saves = mark()});
}

// One member that stays is enough. Each rank begins with the next, so that none has all the asks.
void RankMail::watch_for_wildcards(Box& box, const CommStatus& status) {
  const std::vector<Rank>& members = *status.members;
  const auto own = std::ranges::lower_bound(members, box.identity->rank) - members.begin();
  for (; box.members_gone + 1 < members.size(); ++box.members_gone) {
    const Rank next = members[(own + 1 + box.members_gone) % members.size()];
    const Rank peer = box.identity->world_rank(next);
    if (!box.gone.contains(peer)) return watch(box, peer);
  }
}

void RankMail::hear_last(Box& box, Rank leaver) {
  box.gone.insert(leaver);
  std::deque<PendingMessage*> in_vain = box.matcher.take_receives_from(leaver);
  for (const auto& [number, message] : under_way_) {
    if (message->stage == Stage::in_rings && message->peer == leaver && &box_of(*message) == &box)
      in_vain.push_back(message);
  }
  for (PendingMessage* const message : in_vain) conclude(*message, {.error = Error::mismatch});
  if (box.matcher.has_wildcard()) watch_for_wildcards(box, *box.status.lock());
}

bool RankMail::is_forsaken(const PendingMessage& message) {
  return message.stage == Stage::unmatched && message.peer == any_rank &&
         box_of(message).sent_to_self == 0 &&
         box_of(message).members_gone + 1 >= message.status->members->size();
}

void RankMail::fail_forsaken(PendingMessage& receive) {
  box_of(receive).matcher.close(receive);
  conclude(receive, {.error = Error::mismatch, .reason = "all the other ranks have left"});
}

void RankMail::begin_count() {
  ++count_;
  balance_ = balance_in_save_ = 0;
  for (auto& [id, box] : boxes_) box.balance = 0;
}

// Without checkpoints a communicator's life may end alone, and its messages' count ends with it.
void RankMail::count(const PendingMessage& message, int change) {
  if (message.count != count_) return;
  const auto box = has_eras_ ? boxes_.end() : boxes_.find(message.report.identity->id);
  if (box != boxes_.end()) {
    if (box->second.life != message.life) return;
    box->second.balance += change;
  }
  balance_ += change;
}

// A message may bring the news before the node does.
void RankMail::note_world_life(engine::Life life) {
  if (has_eras_ || life <= world_life_) return;
  world_life_ = life;
  begin_count();
}

void RankMail::note_takeover(const engine::TakeoverNews& news) {
  for (const Rank rank : news.taken_over.expand()) {
    credit_.renew(rank, news.next);
    // It may have dropped a communicator only as it died.
    const auto is_its_last = [rank](const Envelope& it) {
      return it.kind == Envelope::Kind::last && it.from == rank;
    };
    for (auto& [id, box] : boxes_) {
      box.watched.erase(rank);
      if (box.gone.erase(rank) > 0) box.members_gone = 0;
      std::erase_if(box.early, is_its_last);
    }
  }
}

void RankMail::mark_step(const PendingCall& step, engine::CollectiveArgs& call,
                         bool has_open_message) {
  if (call.communicator != engine::CommunicatorId::world || call.is_recall) return;
  const std::uint64_t mark = call.sequence + 1;
  if (step.part_of == Collective::restore) restoring_ = mark;
  if (!call.refusal.empty()) return;
  if (step.ends_job == JobEnd::finished) {
    call.mail = {balance_};
  } else if (step.parts_messages) {
    call.mail = {balance_, senders_save_ >= mark};
    balance_in_save_ = balance_;
    last_save_ = mark;
  } else if (step.part_of == Collective::restore && has_open_message &&
             !parts_.numbering.needs_restore()) {
    call.refusal = "a checkpoint cannot be restored while a message is open: wait for that first";
  }
}

void RankMail::note_restore() {
  restored_ = restoring_;
  last_save_ = std::max(last_save_, restored_);
  begin_count();
  for (auto& [id, box] : boxes_) {
    if (box.open == 0) sort_again(box);
  }
}

}  // namespace gridcast::client
