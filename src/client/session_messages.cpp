// The part of a session that begins, awaits and drops messages. RankMail does the rest.
#include <fmt/format.h>

#include "client/rank_mail.hpp"
#include "client/session.hpp"

namespace gridcast::client {
namespace {

PendingMessage& message_of(PendingCall& pending) { return static_cast<PendingMessage&>(pending); }

// A signal handler may throw out of a wait.
struct Attending {
  PendingMessage& message;
  Endpoint& endpoint;
  ~Attending() {
    --message.waiting_threads;
    message.is_awaited = false;
    endpoint.expect(Awaited::no_message);
  }
};

}  // namespace

std::shared_ptr<RankMail> Session::make_mail() {
  const auto may_be_destroyed = [this](std::size_t size) { return buffers_may_be_destroyed(size); };
  return std::make_shared<RankMail>(RankMail::Parts{*endpoint_, standing_, endings_, numbering_,
                                                    calls_, buffers_, may_be_destroyed});
}

void Session::drop_messages_of(engine::CommunicatorId given_up) { mail_->give_up(given_up); }

void Session::begin_message(PendingMessage& message, std::string_view refusal) {
  if (ProcessMutex::interrupted()) return;
  Lock lock(mutex_);
  // Other threads run on during exit(), but the node takes nothing after the rank's last call.
  reader_.wait_until(lock, std::nullopt, [&] { return !standing_.leaving; });
  calls_.send_held_ends();
  late_failures_.note_call();
  reader_.hear_waiting_notices(lock);
  if (!message.buffers.empty() && !endpoint_->may_lend_buffers() && !standing_.ended) halt();
  names_.on_call(*message.status);
  note_message(world_ ? world_->next : 0);
  await_going_back(lock);
  if (goes_on_by(message)) names_.give_up_dropped();
  if (message.is_send() && mail_->lacks_credit_for(message))
    reader_.wait_until(lock, Duration(), [&] { return !mail_->lacks_credit_for(message); });
  std::string overlap;
  const bool may_overlap = message.label != nullptr;
  try {
    if (!may_overlap)
      buffers_.require_unheld(message.is_send() ? message.buffers.input()
                                                : message.buffers.output());
    buffers_.require_writable(message.buffers.output());
  } catch (const std::invalid_argument& error) {
    if (refusal.empty()) refusal = overlap = error.what();
  }
  if (const std::shared_ptr<Outermost> batch = numbering_.batches().around(*message.status)) {
    batch->has_refused_a_message = true;
    refusal = "a batch may be done again, so it can have no message: use exchange(), or end it";
  }
  if (!refusal.empty()) message.buffers = {};
  message.era = numbering_.restored();
  if (!may_overlap) buffers_.hold(message);
  set_open(message, true);
  // A message cannot be sent or had twice, so if memory runs out here the rank dies.
  try {
    mail_->begin(message, refusal);
  } catch (const std::bad_alloc&) {
    std::terminate();
  }
}

std::shared_ptr<const OutcomeData> Session::await_message(PendingCall& pending,
                                                          std::optional<Duration> timeout) {
  if (ProcessMutex::interrupted()) return evicted_outcome(pending.report);
  PendingMessage& message = message_of(pending);
  Lock lock(mutex_);
  if (!message.is_told) wait_for_message(lock, message, timeout);
  if (!message.outcome || message.is_told) return message.outcome;
  late_failures_.note_told(message, numbering_.needs_restore());
  const bool had_output = message.has_output_to_write();
  close_message(message, /*writes=*/!standing_.halted);
  if (message.report.error == Error::none) mail_->waits().note_success();
  // exit() may have destroyed the buffer, and without it this is no success.
  if (had_output && standing_.halted) message.outcome = evicted_outcome(message.report);
  return message.outcome;
}

// The node may have told of the end of the message's life, since it got its outcome.
void Session::wait_for_message(Lock& lock, PendingMessage& message,
                               std::optional<Duration> timeout) {
  ++message.waiting_threads;
  const Attending attending{message, *endpoint_};
  message.is_awaited = !timeout;
  reader_.hear_waiting_notices(lock);
  if (message.outcome) return;
  calls_.send_held_ends();
  if (!standing_.halted && goes_on_by(message)) names_.give_up_dropped();
  const Awaiting awaiting{++standing_.awaited_calls};
  endpoint_->expect(mail_->way_of(message));
  // A rank that is not bound to this wait may yet send to itself.
  bool may_send = timeout && !message.is_only_call;
  const auto is_settled = [&] {
    return message.outcome != nullptr || (!may_send && mail_->is_forsaken(message));
  };
  const auto wait = [&](std::optional<Duration> longest) {
    while (reader_.wait_until(lock, longest, is_settled) && !message.outcome) {
      may_send = !message.is_only_call && has_other_threads();
      if (!may_send) mail_->fail_forsaken(message);
    }
  };
  if (!endpoint_->may_have_threads()) return wait(timeout);  // A simulation has no clock here.
  constexpr Duration kPatience = WaitReporter::kPatience;
  wait(std::min(timeout.value_or(kPatience), kPatience));
  if (message.outcome) return;
  if (timeout && *timeout <= kPatience) return mail_->waits().note_test(message);
  const WaitReporter::Lasting lasting(mail_->waits(), message);
  wait(timeout ? std::optional(*timeout - kPatience) : std::nullopt);
}

bool Session::take_ended_messages(std::vector<void*>& labels,
                                  std::span<const Communicator* const> watched, Duration timeout) {
  if (ProcessMutex::interrupted()) return false;
  Lock lock(mutex_);
  calls_.send_held_ends();
  std::vector<void*>& ended = mail_->ended_labels();
  const auto has_message = [&] {
    return std::ranges::any_of(watched, [this](const Communicator* one) {
      return mail_->has_message_on(Access::handle(*one).status);
    });
  };
  const auto has_news = [&] { return !ended.empty() || has_message(); };
  if (ended.empty()) {
    const Awaiting awaiting{++standing_.awaited_calls};
    const PendingMessage* awaited = mail_->awaited_in_queue();
    endpoint_->expect(awaited != nullptr ? mail_->way_of(*awaited) : Awaited::message_by_node);
    reader_.wait_until(lock, timeout, has_news);
    endpoint_->expect(Awaited::no_message);
    awaited = mail_->awaited_in_queue();
    if (awaited != nullptr && ended.empty()) mail_->waits().note_test(*awaited);
  }
  labels.insert(labels.end(), ended.begin(), ended.end());
  ended.clear();
  return has_message();
}

bool Session::cancel(PendingCall& pending) {
  if (!is_message(pending.report.collective) || ProcessMutex::interrupted()) return false;
  const Lock lock(mutex_);
  PendingMessage& message = message_of(pending);
  if (!mail_->cancel(message)) return false;
  close_message(message, /*writes=*/false);
  if (message.waiting_threads > 0) reader_.wake_waiters();
  return true;
}

// The other end may be waiting for a message that has begun. So like a collective, it can be
// stopped only by ending the incarnation.
void Session::drop_message(PendingCall& pending, bool is_destroyed) noexcept {
  PendingMessage& message = message_of(pending);
  if (message.is_told || out_of_reach()) return;
  Lock lock(mutex_);
  const auto is_over = [&] { return message.outcome != nullptr; };
  const auto log_mistake = [&](std::string_view consequence) {
    if (!is_destroyed) return;
    endpoint_->warn(fmt::format(
        "rank {} destroyed the request of {}, which {}: wait for a request first, or abandon() it",
        world_ ? world_->identity->rank : 0, name_of_call(message.report), consequence));
  };
  try {
    if (mail_->cancel(message) && message.waiting_threads > 0) reader_.wake_waiters();
    if (standing_.halted) {
      halt();  // An interrupted thread may have only just begun it.
    } else if (!endpoint_->abandoned() && !is_over() &&
               message.stage != PendingMessage::Stage::over) {
      reader_.hear_outcomes_so_far(lock);
      reader_.wait_until(lock, mail_->is_doomed(message) ? kWaitForTheNode : Duration(), is_over);
      if (!is_over()) {
        retire(lock, *message.report.identity);
        reader_.wait_until(lock, std::nullopt, is_over);
        log_mistake("ends its node's incarnation");
      }
      if (message.report.unchecked) message.report.unchecked->dismiss();
    }
    // The rank's next call tells of that too.
    if (ends_a_life(message.report.error) && message.report.unchecked)
      message.report.unchecked->dismiss();
    if (is_over() && !message.is_send() && message.has_message &&
        message.report.error == Error::none) {
      log_mistake("loses the message");
    }
  } catch (...) {
    if (!endpoint_->abandoned()) std::terminate();  // The node may still have the buffer.
  }
  close_message(message, /*writes=*/!is_destroyed && !standing_.halted);
}

bool Session::is_of_ended_life(PendingCall& request) {
  if (out_of_reach()) return false;
  Lock lock(mutex_);
  reader_.hear_waiting_notices(lock);
  if (ends_a_life(request.report.error)) return true;
  return is_message(request.report.collective) ? mail_->is_doomed(message_of(request))
                                               : is_decided(request);
}

void Session::close_message(PendingMessage& message, bool writes) {
  buffers_.release(message);
  set_open(message, false);
  message.is_told = message.outcome != nullptr;
  message.is_told ? mail_->hand_back(message, writes) : mail_->forget(message);
}

void Session::require_no_message(const CommStatus& status) {
  const Lock lock(mutex_);
  if (calls_.holds_end_on(status)) calls_.send_held_ends();  // The node takes none afterwards.
  if (!mail_->is_idle_on(status))
    throw std::invalid_argument("a communicator cannot be closed while a message is open on it");
}

}  // namespace gridcast::client
