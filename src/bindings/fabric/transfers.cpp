#include "transfers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "ending.hpp"
#include "gridcast/message_queue.hpp"
#include "open_mpi.hpp"

namespace gridcast::ofi {
namespace {

constexpr std::size_t kLongestShort = 64 << 10;  // What Open MPI sends at once over TCP.
constexpr std::size_t kCostOfRequest = 2560;     // See docs/messages.md.

Rank rank_at(fi_addr_t address) {
  return address == FI_ADDR_UNSPEC ? any_rank : static_cast<Rank>(address);
}

void describe(fi_cq_tagged_entry& entry, const Outcome& message) {
  entry.len = message.bytes();
  entry.tag = message.tag();
  entry.data = message.note();
  entry.flags |= FI_REMOTE_CQ_DATA;
}

}  // namespace

Transfers::Open& Transfers::open(const Posting& posting, std::uint64_t direction) {
  if (spare_.empty()) spare_.emplace_back();
  open_.splice(open_.end(), spare_, spare_.begin());
  Open& open = open_.back();
  open.place = std::prev(open_.end());
  open.completion.entry = {.op_context = posting.context,
                           .flags = direction | (posting.flags & (FI_TAGGED | FI_MSG))};
  open.is_reported = (posting.flags & FI_COMPLETION) != 0;
  open.room = posting.buffer.size();
  return open;
}

void Transfers::close(Open& open) {
  constexpr std::size_t kMostSpares = 256;
  short_sends_ -= open.is_short ? 1 : 0;
  released_bytes_ -= open.cost;
  const auto place = open.place;
  if (spare_.size() == kMostSpares) return void(open_.erase(place));
  open = {};
  spare_.splice(spare_.begin(), open_, place);
}

ssize_t Transfers::send(const Posting& posting) {
  const std::size_t size = posting.buffer.size();
  const bool is_injected = (posting.flags & FI_INJECT) != 0;
  Open& send = open(posting, FI_SEND);
  send.is_short = is_injected || size <= kLongestShort;
  short_sends_ += send.is_short ? 1 : 0;
  send.request = MessageQueue::start((posting.flags & FI_TAGGED) != 0 ? tagged_ : untagged_,
                                     SendCall{.data = posting.buffer,
                                              .to = rank_at(posting.peer),
                                              .tag = posting.tags.tag,
                                              .note = posting.data,
                                              .zero_copy = !send.is_short},
                                     &send);
  if (released_bytes_ == 0) releases_left_ = 0;
  if (is_injected || (send.is_short && releases_left_ > 0)) release(send);
  return 0;
}

bool Transfers::release(Open& send) {
  if (released_bytes_ >= kMostReleased) return false;
  send.is_short = false;
  --short_sends_;
  releases_left_ = std::max(releases_left_ - 1, 0);
  send.cost = send.room + kCostOfRequest;
  released_bytes_ += send.cost;
  if (std::exchange(send.is_reported, false)) completions_.add(send.completion);
  return true;
}

// Each costs its receiver a round trip later, so a sender should not get far ahead in a short wait.
void Transfers::release_short_sends() {
  constexpr int kReleasesOfOneWait = 32;
  if (short_sends_ == 0 || released_bytes_ >= kMostReleased) return;
  releases_left_ = kReleasesOfOneWait;
  for (auto open = open_.rbegin(); short_sends_ > 0 && open != open_.rend(); ++open) {
    if (open->is_short && !release(*open)) return;
  }
}

ssize_t Transfers::receive(const Posting& posting, std::uint64_t number) {
  if ((posting.flags & FI_MSG) != 0) {
    untagged_buffers_.push_back(posting);
  } else if ((posting.flags & FI_CLAIM) != 0) {
    return receive_claimed(posting);
  } else {
    Open& receive = open(posting, FI_RECV);
    receive.number = number;
    start_receive(receive, tagged_, posting.buffer, rank_at(posting.peer), posting.tags);
  }
  return 0;
}

void Transfers::start_receive(Open& open, Communicator& communicator, std::span<std::byte> room,
                              Rank from, Tags tags) {
  open.request = MessageQueue::start(
      communicator, ReceiveCall{.room = room, .from = from, .tags = tags, .zero_copy = true},
      &open);
}

// A probe finds its sender's first message with that tag, and so does a receive right after it.
bool Transfers::peek(const Posting& posting, std::chrono::nanoseconds timeout) {
  Completion answer{{.op_context = posting.context, .flags = FI_RECV | FI_TAGGED}};
  const ReceiveCall probe{.from = rank_at(posting.peer), .tags = posting.tags, .only_probes = true};
  const std::optional<Outcome> found = tagged_.start_receive(probe).wait_for(timeout);
  if (!found) {
    answer.error = FI_ENOMSG;
    completions_.add(answer);
    return false;
  }
  require_success(*found);
  describe(answer.entry, *found);
  completions_.add(answer);
  if ((posting.flags & FI_CLAIM) == 0) return true;
  Open& claim = open(posting, FI_RECV);
  claims_[posting.context] = &claim;
  claim.held = std::make_unique_for_overwrite<std::byte[]>(found->bytes());
  start_receive(claim, tagged_, {claim.held.get(), found->bytes()}, found->peer(), found->tag());
  return true;
}

ssize_t Transfers::receive_claimed(const Posting& posting) {
  const auto found = claims_.extract(posting.context);
  if (!found) return -FI_EINVAL;
  Open& claim = *found.mapped();
  claim.claimant = posting;
  if (claim.has_ended) deliver_claimed(claim);
  return 0;
}

void Transfers::deliver_claimed(Open& claim) {
  const Posting& to = claim.claimant.value();
  const fi_cq_tagged_entry& message = claim.completion.entry;
  claim.room = to.buffer.size();
  claim.is_reported = (to.flags & FI_COMPLETION) != 0;
  std::copy_n(claim.held.get(), std::min(message.len, claim.room), to.buffer.data());
  report(claim, message.len);
  close(claim);
}

bool Transfers::take_untagged() {
  if (!has_room_for_untagged()) return false;
  const std::optional<Outcome> found = untagged_.try_probe(any_rank);
  if (!found) return false;
  require_success(*found);
  Posting& buffer = untagged_buffers_.front();
  Open& receive = open(buffer, FI_RECV);
  receive.is_untagged_receive = is_receiving_untagged_ = true;
  receive.completion.entry.buf = buffer.buffer.data();
  start_receive(receive, untagged_, buffer.buffer, found->peer(), 0);

  constexpr std::size_t kAlignment = alignof(std::max_align_t);
  const std::size_t used = (found->bytes() + kAlignment - 1) / kAlignment * kAlignment;
  buffer.buffer = buffer.buffer.subspan(std::min(used, buffer.buffer.size()));
  const std::uint64_t is_shared = buffer.flags & FI_MULTI_RECV;
  if (is_shared != 0 && buffer.buffer.size() >= least_room_) return true;
  receive.completion.entry.flags |= is_shared;  // It tells the host that the buffer is used up.
  untagged_buffers_.pop_front();
  return true;
}

void Transfers::on_ended(void* label) {
  Open& open = *static_cast<Open*>(label);
  const Outcome outcome = open.request.value().wait();
  if (open.is_cancelled) {
    open.completion.error = FI_ECANCELED;
    completions_.add(open.completion);
  } else if ((open.completion.entry.flags & FI_SEND) != 0) {
    require_success(outcome);
    if (open.is_reported) completions_.add(open.completion);
  } else {
    const bool is_too_long = outcome.error() == Error::refused && outcome.bytes() > open.room;
    if (!is_too_long) require_success(outcome);
    describe(open.completion.entry, outcome);
    open.has_ended = true;
    open.sender = outcome.peer();
    if (open.held) return open.claimant ? deliver_claimed(open) : void();
    if (open.is_untagged_receive) is_receiving_untagged_ = false;
    report(open, outcome.bytes());
  }
  close(open);
}

void Transfers::report(Open& receive, std::size_t bytes) {
  Completion& completion = receive.completion;
  if (bytes > receive.room) {
    completion.error = FI_ETRUNC;
    completion.cut_off = bytes - receive.room;
    completion.entry.len = receive.room;
  }
  const bool is_claimed = receive.held != nullptr;
  if (const auto answer =
          forgotten_acknowledgement(completion.entry.tag, is_claimed, completion.error != 0))
    send({.peer = static_cast<fi_addr_t>(receive.sender), .tags = *answer, .flags = FI_TAGGED});
  if (receive.is_reported || completion.error != 0) completions_.add(completion);
}

void Transfers::cancel(void* context) {
  const auto buffer = std::ranges::find(untagged_buffers_, context, &Posting::context);
  if (buffer != untagged_buffers_.end()) {
    untagged_buffers_.erase(buffer);
    return completions_.add({{.op_context = context, .flags = FI_RECV | FI_MSG}, FI_ECANCELED});
  }
  for (Open& open : open_) {
    if (open.completion.entry.op_context != context || !open.request.value().cancel()) continue;
    open.is_cancelled = true;
    return;
  }
}

bool Transfers::withdraw(std::uint64_t number) {
  const auto open = std::ranges::find(open_, number, &Open::number);
  if (open == open_.end() || open->is_cancelled) return false;
  return open->is_cancelled = open->request.value().cancel();
}

bool Transfers::is_receiving_for(const void* context) const {
  return std::ranges::any_of(open_, [context](const Open& open) {
    const fi_cq_tagged_entry& entry = open.completion.entry;
    return entry.op_context == context && (entry.flags & FI_RECV) != 0 && !open.held;
  });
}

void Transfers::cancel_receives() {
  untagged_buffers_.clear();
  for (Open& open : open_) open.is_cancelled = open.is_cancelled || open.request.value().cancel();
  for (const auto& [context, claim] : std::exchange(claims_, {})) {
    claim->claimant.emplace();
    if (claim->has_ended) close(*claim);
  }
}

// A receive without room ends a send at once, and moves no body.
bool Transfers::drop_message() {
  return std::ranges::any_of(std::array{&tagged_, &untagged_}, [](Communicator* communicator) {
    const std::optional<Outcome> found = communicator->try_probe(any_rank, any_tag);
    if (!found) return false;
    require_success(*found);
    const Outcome dropped = communicator->receive({.from = found->peer(), .tags = found->tag()});
    if (dropped.error() != Error::refused) require_success(dropped);
    return true;
  });
}

}  // namespace gridcast::ofi
