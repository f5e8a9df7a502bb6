// A message's way from its beginning to its outcome. rank_mail_lives.cpp has what cuts that short.
#include "client/rank_mail.hpp"

#include <fmt/format.h>

#include "fabric/payload.hpp"

namespace gridcast::client {
namespace {

using Kind = engine::Envelope::Kind;

engine::Finished refused(std::string reason) {
  return {.error = Error::refused, .reason = std::move(reason)};
}

engine::Envelope answer(Kind kind, const engine::Envelope& offer) {
  return {.kind = kind,
          .communicator = offer.communicator,
          .life = offer.life,
          .from = offer.to,
          .to = offer.from,
          .size = offer.size,
          .number = offer.number};
}

}  // namespace

RankMail::RankMail(Parts parts) : parts_(std::move(parts)), rings_(parts_.endpoint.local_mail()) {
  if (rings_ != nullptr) outbox_.emplace(*rings_, [this](PendingMessage& send) { succeed(send); });
}

RankMail::Box& RankMail::box_of(engine::CommunicatorId communicator) {
  const auto [box, is_new] = boxes_.try_emplace(communicator);
  if (is_new) box->second.life = engine::first_number_of(era_);
  return box->second;
}

bool RankMail::is_idle_on(const CommStatus& status) const {
  const auto box = boxes_.find(status.identity->id);
  return box == boxes_.end() || box->second.open == 0;
}

const PendingMessage* RankMail::awaited_in_queue() const {
  for (const PendingMessage::Labelled& list : labelled_) {
    if (!list.empty()) return list.back();
  }
  return nullptr;
}

bool RankMail::lacks_credit_for(const PendingMessage& send) const {
  return credit_.lacks(send.peer, send.buffers.input().size());
}

void RankMail::begin(PendingMessage& message, std::string_view refusal) {
  const int incarnation = message.report.identity->incarnation;
  if (parts_.endings.is_over(incarnation))
    return conclude(message, {.error = parts_.endings.of(incarnation)});
  if (parts_.standing.ended || parts_.standing.halted)
    return conclude(message, {.error = Error::evicted});
  Box& box = open_box(message.status);
  if (const auto failure = failure_of(box, *message.status)) return conclude(message, *failure);
  if (!refusal.empty()) return conclude(message, refused(std::string(refusal)));
  message.number = ++last_number_;
  message.count = count_;
  message.life = box.life;
  message.is_send() ? begin_send(box, message) : begin_receive(box, message);
}

void RankMail::begin_send(Box& box, PendingMessage& send) {
  if (has_no_peer(box, send)) return;
  const Bytes data = send.buffers.input();
  Envelope envelope{.communicator = box.identity->id,
                    .life = box.life,
                    .from = self_,
                    .to = send.peer,
                    .tag = send.report.tag,
                    .size = data.size(),
                    .saves = mark()};
  envelope.note = send.report.note;
  const bool is_local = is_in_rings(send.peer);
  const bool may_go_whole =
      !send.waits_for_match && (!is_local || data.size() <= rings_->longest_record());
  const auto account = may_go_whole ? credit_.spend(send.peer, data.size()) : std::nullopt;
  if (!account) {
    const bool lasts =
        send.is_zero_copy || (send.is_awaited && !parts_.buffers_may_be_destroyed(data.size()));
    send.source = data;
    try {
      if (!lasts) send.source = make_copy(send, data.size(), !is_local);
    } catch (const std::bad_alloc&) {
      return conclude(send, refused("out of memory"));
    }
    if (!lasts) fabric::copy_bytes(data, const_cast<std::byte*>(send.source.data()));
    envelope.kind = Kind::offer;
    envelope.number = send.number;
  }
  envelope.account = account.value_or(0);
  count(send, +1);
  send.has_message = true;
  if (send.peer == self_) ++box.sent_to_self;
  if (account && is_local) {
    if (outbox_->put(slot_of(send.peer), envelope, data, &send)) return succeed(send);
  } else if (account) {
    envelope.bytes.assign(data.begin(), data.end());
    credit_.repay(envelope);
    post(std::move(envelope));
    return succeed(send);
  } else if (is_local) {
    post(std::move(envelope));
  } else {
    return give_to_node(send, std::move(envelope));
  }
  wait_in(Stage::in_rings, send);
  watch(box, send.peer);
}

void RankMail::begin_receive(Box& box, PendingMessage& receive) {
  if (Envelope* const found = box.matcher.find_message(receive)) {
    if (receive.only_probes) return match(box, receive, *found, {});
    if (!make_room(receive, *found)) return;
    Envelope taken = box.matcher.take_message(receive).value();
    return match(box, receive, taken, taken.bytes);
  }
  if (has_no_peer(box, receive)) return;
  box.matcher.open(receive);
  wait_in(Stage::unmatched, receive);
  receive.peer == any_rank ? watch_for_wildcards(box, *receive.status) : watch(box, receive.peer);
}

bool RankMail::cancel(PendingMessage& message) {
  if (message.stage != Stage::unmatched) return false;
  box_of(message).matcher.close(message);
  conclude(message, refused("it was cancelled"));
  if (message.report.unchecked) message.report.unchecked->dismiss();
  return true;
}

bool RankMail::hear(engine::Notice& notice) noexcept {
  const bool is_halted = parts_.standing.halted;
  if (std::holds_alternative<engine::RingsHaveNews>(notice)) {
    read_rings();
  } else if (auto* const delivered = std::get_if<engine::Delivered>(&notice)) {
    // A leaver's messages were in its ring before it told the node.
    if (delivered->envelope.kind == Kind::last) read_rings();
    const Bytes bytes = delivered->envelope.bytes;
    if (!is_halted) take(std::move(delivered->envelope), bytes);
  } else if (auto* const change = std::get_if<engine::NewLife>(&notice)) {
    hear_of(std::move(*change));
  } else if (const auto* const finished = std::get_if<engine::Finished>(&notice)) {
    if (finished->communicator != engine::kBodies) return false;
    const auto found = under_way_.find(finished->sequence);
    if (found == under_way_.end() || is_halted) return true;
    take_back_from_node(*found->second, *finished);
  } else {
    hear_in_passing(notice);
    return false;
  }
  return true;
}

// A body that the rank's own process has yet to copy can end well after its life has.
void RankMail::take_back_from_node(PendingMessage& message, engine::Finished how) {
  Box& box = box_of(message);
  const bool is_too_late =
      box.life != message.life || (parts_.endings.is_over(message.report.identity->incarnation) &&
                                   !parts_.endings.end_of_job());
  if (is_too_late && how.error == Error::none)
    how.error = has_eras_ ? Error::restore_needed : Error::membership_changed;
  conclude(message,
           how.error == Error::none ? how : failure_of(box, *message.status).value_or(how));
}

// Another rank of the node may be admitted, and send, a moment before this one knows its own rank.
void RankMail::read_rings() {
  if (rings_ == nullptr || world_size_ == 0) return;
  while (LocalMail::Record* const record = rings_->next()) {
    record->envelope.from = self_ - self_ % slots_ + static_cast<Rank>(record->from);
    record->envelope.to = self_;
    if (!parts_.standing.halted) take(std::move(record->envelope), record->bytes);
  }
  if (!parts_.standing.halted) outbox_->flush();
}

// `bytes` are the envelope's own, or lie in a ring.
void RankMail::take(Envelope&& envelope, Bytes bytes) {
  if (envelope.freed > 0) credit_.take_back(envelope);
  if (envelope.kind == Kind::credit) return;
  if (envelope.kind != Kind::whole && envelope.kind != Kind::offer && envelope.kind != Kind::last)
    return take_answer(envelope, bytes);
  Box& box = box_of(envelope.communicator);
  if (!box.identity && was_given_up(envelope)) {
    if (box.early.empty()) boxes_.erase(envelope.communicator);
    return return_credit(envelope);
  }
  if (envelope.from == self_ && envelope.life == box.life && box.sent_to_self > 0)
    --box.sent_to_self;
  take_in(box, std::move(envelope), bytes);
}

void RankMail::take_in(Box& box, Envelope&& envelope, Bytes bytes) {
  if (envelope.life < box.life || envelope.saves < restored_) return return_credit(envelope);
  const bool is_early = !box.identity || envelope.life > box.life;
  if (envelope.kind == Kind::last && !is_early) return hear_last(box, envelope.from);
  if (box.is_closed && envelope.kind == Kind::offer) {
    // Only the rank can say so, since its node cannot know whether a match is on its way.
    Envelope last = answer(Kind::last, envelope);
    last.saves = envelope.saves;
    return post(std::move(last));
  }
  while (PendingMessage* const receive =
             is_early ? nullptr : box.matcher.take_receive(envelope.from, envelope.tag)) {
    if (!make_room(*receive, envelope)) continue;
    match(box, *receive, envelope, bytes);
    if (!receive->only_probes) return;
  }
  if (envelope.bytes.empty()) envelope.bytes.assign(bytes.begin(), bytes.end());
  is_early ? box.early.push_back(std::move(envelope)) : box.matcher.keep(std::move(envelope));
}

// Only rings bring these. One for a message that has failed finds nothing.
void RankMail::take_answer(const Envelope& answer, Bytes bytes) {
  const auto found = under_way_.find(answer.number);
  if (found == under_way_.end()) return;
  PendingMessage& message = *found->second;
  if (answer.kind == Kind::matched) {
    message.offer = answer.tag;
    return outbox_->put_body(slot_of(answer.from), message);
  }
  if (answer.kind == Kind::piece) {
    fabric::copy_bytes(bytes, message.target.data() + message.moved);
    message.moved += bytes.size();
    if (message.moved < message.target.size()) return;
  }
  succeed(message);
}

// Finds a place for the body, if there is one. A receive that lacks the memory for that is refused,
// and leaves the message to the next.
bool RankMail::make_room(PendingMessage& receive, const Envelope& message) {
  const std::span<std::byte> room = receive.buffers.output();
  if (message.kind != Kind::offer || message.size == 0 || message.size > room.size()) return true;
  // Pieces are written under the session's lock, but a node writes whatever the program does.
  const bool is_local = is_in_rings(message.from);
  const bool lasts = is_local ? receive.is_awaited
                              : receive.style == CallStyle::blocking &&
                                    !parts_.buffers_may_be_destroyed(message.size);
  try {
    receive.target = receive.is_zero_copy || (lasts && !receive.keeps_room)
                         ? room.first(message.size)
                         : make_copy(receive, message.size, !is_local);
    return true;
  } catch (const std::bad_alloc&) {
    conclude(receive,
             refused("there is no memory for its copy, and the message is still to be had"));
    return false;
  }
}

void RankMail::match(Box& box, PendingMessage& receive, Envelope& message, Bytes bytes) {
  OutcomeData& report = receive.report;
  report.peer = box.ranks.empty() ? message.from : box.ranks.at(message.from);
  report.tag = message.tag;
  report.note = message.note;
  report.bytes = message.size;
  if (receive.only_probes) return succeed(receive);
  receive.peer = message.from;
  receive.has_message = true;
  receive.senders_save = message.saves;
  if (!has_eras_) {
    note_world_life(message.saves);
    receive.count = message.saves == world_life_ ? count_ : 0;
  }
  return_credit(message);
  const std::span<std::byte> room = receive.buffers.output();
  const bool is_offer = message.kind == Kind::offer;
  if (!receive.target.empty()) return fetch_body(receive, message);
  if (is_offer) post(answer(Kind::unwanted, message));
  if (message.size > room.size()) {
    return conclude(receive, refused(fmt::format("the message has {} bytes, and its buffer {}",
                                                 message.size, room.size())));
  }
  if (receive.is_zero_copy || (receive.is_awaited && !receive.keeps_room)) {
    receive.target = room.first(bytes.size());
    fabric::copy_bytes(bytes, room.data());
  } else if (message.bytes.empty()) {
    receive.whole.assign(bytes.begin(), bytes.end());
  } else {
    receive.whole = std::move(message.bytes);
  }
  succeed(receive);
}

void RankMail::fetch_body(PendingMessage& receive, const Envelope& offer) {
  Envelope matched = answer(Kind::matched, offer);
  if (!is_in_rings(offer.from)) return give_to_node(receive, std::move(matched));
  matched.tag = receive.number;
  post(std::move(matched));
  wait_in(Stage::in_rings, receive);
}

std::span<std::byte> RankMail::make_copy(PendingMessage& message, std::size_t size,
                                         bool is_for_node) {
  ScratchBuffer& copy = message.copy;
  const auto spare = std::ranges::find_if(
      spares_, [size](const ScratchBuffer& it) { return it.size >= size && it.size / 4 <= size; });
  if (spare != spares_.end()) {
    copy = std::move(*spare);
    spares_.erase(spare);
  }
  if (is_for_node) copy = parts_.endpoint.share(size, std::move(copy));
  if (copy.size < size) copy = {std::make_unique_for_overwrite<std::byte[]>(size), size};
  return {copy.bytes.get(), size};
}

void RankMail::give_to_node(PendingMessage& message, Envelope&& envelope) {
  wait_in(Stage::at_node, message);
  engine::CollectiveArgs call{.communicator = engine::kBodies,
                              .sequence = message.number,
                              .count = envelope.size,
                              .input = reinterpret_cast<engine::Address>(message.source.data()),
                              .output = reinterpret_cast<engine::Address>(message.target.data()),
                              .era = era_};
  call.body = std::move(envelope);
  parts_.endpoint.lend({message.source, message.target,
                        message.copy.is_shared ? message.copy.bytes : nullptr,
                        message.buffers.owners()});
  parts_.endpoint.post(std::move(call));
}

void RankMail::post(Envelope&& envelope) {
  if (parts_.standing.leaving || parts_.standing.ended || parts_.standing.halted) return;
  if (is_in_rings(envelope.to) && envelope.kind != Kind::watch) {
    outbox_->put(slot_of(envelope.to), envelope);
  } else {
    parts_.endpoint.post(engine::Post{std::move(envelope)});
  }
}

void RankMail::return_credit(const Envelope& message) {
  if (message.kind != Kind::whole || !credit_.free(message)) return;
  Envelope credit{.kind = Kind::credit, .from = self_, .to = message.from};
  credit_.repay(credit);
  post(std::move(credit));
}

void RankMail::wait_in(Stage stage, PendingMessage& message) {
  if (stage != Stage::unmatched) under_way_[message.number] = &message;
  if (std::exchange(message.stage, stage) != Stage::over) return;
  if (message.label != nullptr) {
    PendingMessage::Labelled& list = labelled_[message.is_send() ? 1 : 0];
    message.place = list.insert(list.end(), &message);
  }
  ++open_;
  ++box_of(message).open;
}

// An unmatched receive is out of its Matcher by now.
void RankMail::stop_waiting(PendingMessage& message) {
  const Stage stage = std::exchange(message.stage, Stage::over);
  if (stage == Stage::over) return;
  if (stage != Stage::unmatched) under_way_.erase(message.number);
  if (message.label != nullptr) labelled_[message.is_send() ? 1 : 0].erase(message.place);
  --open_;
  --box_of(message).open;
}

void RankMail::forget(PendingMessage& message) {
  if (message.stage == Stage::unmatched) box_of(message).matcher.close(message);
  LocalOutbox::forget(message);
  stop_waiting(message);
}

void RankMail::conclude(PendingMessage& message, const engine::Finished& how) {
  message.report.members = message.status->members;
  if (how.error != Error::none) fail(message, how);
  stop_waiting(message);
  message.outcome = std::make_shared<OutcomeData>(message.report);
  if (message.label != nullptr) ended_labels_.push_back(message.label);
  if (message.number == 0 || ends_a_life(how.error)) return;
  message.untold_at = untold_.size();
  untold_.push_back(&message);
}

// From here on the message never touches the program's buffer, which other calls may therefore use.
void RankMail::fail(PendingMessage& message, const engine::Finished& how) {
  LocalOutbox::forget(message);
  // The buffer of a request that copies was sure to exist only while a thread waited for it.
  const bool lasts = message.stage != Stage::over || message.is_zero_copy || message.is_awaited;
  if (!message.copy.bytes && !message.target.empty() && lasts && !parts_.standing.halted)
    parts_.endpoint.zero(std::exchange(message.target, {}));
  parts_.buffers.release(message);
  if (message.is_send() && std::exchange(message.has_message, false)) count(message, -1);
  OutcomeData& report = message.report;
  report.error = how.error;
  report.reason = how.reason;
  report.left = how.left.expand();
  report.came = how.came.expand();
  report.culprits.clear();
  if (how.error == Error::refused) report.culprits = {report.identity->rank};
  if (how.error == Error::mismatch && report.peer != any_rank) {
    report.culprits = {report.peer};
    if (report.reason.empty()) report.reason = "that rank has left";
  }
  if (how.error == Error::restore_needed) report.news = parts_.numbering.news();
  if (report.unchecked) report.unchecked->dismiss();
  parts_.calls.watch(report);
}

void RankMail::strike_off(PendingMessage& message) {
  const std::optional<std::size_t> place = std::exchange(message.untold_at, std::nullopt);
  if (!place) return;
  PendingMessage* const last = untold_.back();
  untold_.pop_back();
  if (last != &message) (untold_[*place] = last)->untold_at = place;
}

void RankMail::hand_back(PendingMessage& message, bool writes) {
  strike_off(message);
  if (!message.is_send() && message.has_message && message.count == count_) {
    count(message, -1);
    senders_save_ = std::max(senders_save_, message.senders_save);
  }
  if (writes && !message.is_send() && message.report.error == Error::none) {
    const Bytes copy = message.copy.bytes ? Bytes(message.target) : Bytes(message.whole);
    fabric::copy_bytes(copy, message.buffers.output().data());
  }
  if (!message.copy.bytes) return;
  // Memory that is touched for the first time is slow. A node that was stopped may still have it.
  constexpr std::size_t kMostSpares = 8;
  constexpr std::size_t kLargestSpare = 16 << 20;
  ScratchBuffer used = std::exchange(message.copy, {});
  used.is_shared = false;
  if (used.bytes.use_count() > 1 || used.size > kLargestSpare) return;
  if (spares_.size() == kMostSpares) spares_.erase(spares_.begin());
  spares_.push_back(std::move(used));
}

}  // namespace gridcast::client
