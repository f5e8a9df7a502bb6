#include "checkpoint/replay_steps.hpp"

#include <algorithm>

namespace gridcast::checkpoint {
namespace {

constexpr unsigned kHalf = 32;

}  // namespace

ReplaySteps::ReplaySteps(CommHandle& side, const engine::TakeoverNews& news)
    : images_(side, no_state_, Collective::restore),
      session_(*side.session),
      store_(CheckpointStore::of(side)),
      replay_(store_.replay),
      memory_(*store_.settings.record_memory),
      news_(news),
      self_(side.identity().rank),
      ranks_(static_cast<std::size_t>(side.identity().size)) {
  images_.arithmetic_.reset();  // The program runs between the steps.
}

// The frame keeps `news` alive.
// NOLINTNEXTLINE(performance-unnecessary-value-param)
StepSequence ReplaySteps::until_remade(CommHandle& side,
                                       std::shared_ptr<const engine::TakeoverNews> news) {
  ReplaySteps steps(side, *news);
  StepSequence survey = steps.images_.survey();
  Outcome outcome = co_await survey;
  StepSequence tally = steps.tally();
  if (!failed(outcome)) outcome = co_await tally;
  if (!failed(outcome) && steps.tally_[digests] != 0) {
    StepSequence details = steps.tally_details();
    outcome = co_await details;
  }
  StepSequence records = steps.trade_records();
  if (!failed(outcome)) outcome = co_await records;
  if (const std::vector<Rank> ranks =
          failed(outcome) ? std::vector<Rank>() : steps.those_with_images_at_home();
      !ranks.empty()) {
    StepSequence at_home = steps.images_.take_images_sent_home(ranks);
    outcome = co_await at_home;
  }
  StepSequence fetches = steps.images_.fetch_lost_images();
  if (!failed(outcome)) outcome = co_await fetches;
  if (failed(outcome)) co_return outcome;
  steps.store_.sizes.clear();
  for (const Holding& holding : steps.images_.holdings_) steps.store_.sizes.push_back(holding.size);
  steps.session_.under_lock([&replay = steps.replay_] {
    if (replay.newcomer == Replay::Newcomer::lacks_image)
      replay.newcomer = Replay::Newcomer::has_image;
  });
  StepSequence remakes = steps.images_.remake_lost_copies();
  co_return co_await remakes;
}

StepSequence ReplaySteps::caught_up(CommHandle& side) {
  Request request = post_step(side, Collective::restore, "caught up", [](PendingCall& pending) {
    pending.frees_world = true;
    return Call();
  });
  Outcome outcome = co_await request;
  if (failed(outcome)) co_return outcome;
  CheckpointStore::of(side).confirm_names();
  StepSequence redo = redo_open_batch(side);
  co_return co_await redo;
}

// Those of the calls that have joined the record.
std::vector<SentBlocks::Block> ReplaySteps::blocks_for(Rank rank) const {
  return replay_.record.sent().sent_to(rank, replay_.record.calls().size());
}

StepSequence ReplaySteps::tally() {
  std::vector<std::uint64_t> own;
  Request request = images_.step("tally", [&](PendingCall& /*pending*/) {
    for (std::size_t rank = 0; rank < ranks_; ++rank) {
      if (images_.holdings_[rank].has_own == 0) newcomers_.push_back(static_cast<Rank>(rank));
    }
    own = own_tally();
    tally_.resize(own.size());
    Call call = CheckpointSteps::maximum(std::as_bytes(std::span(own)),
                                         std::as_writable_bytes(std::span(tally_)));
    call.type = Type::u64;
    return call;
  });
  co_return co_await request;
}

std::vector<std::uint64_t> ReplaySteps::own_tally() {
  std::vector<std::uint64_t> own(first_entry + newcomers_.size() * words_of_entry);
  bytes_for_newcomers_.resize(newcomers_.size());
  if (const auto found = std::ranges::find(newcomers_, self_); found != newcomers_.end()) {
    const Sequence save = store_.confirmed.save;
    own[word_of(found - newcomers_.begin(), has_image_at_home)] =
        save != 0 && news_.images_from >= save ? 1 : 0;
    return own;
  }
  const engine::Moment moment = session_.moment();
  session_.under_lock([&] {
    const ReplayRecord& record = replay_.record;
    calls_ = base::encode(record.calls());
    if (calls_.size() > UINT32_MAX) throw std::bad_alloc();
    own[digests] = record.count_digests();
    own[is_saving] = replay_.is_saving ? 1 : 0;
    own[is_moving] = replay_.is_moving ? 1 : 0;
    own[last_save] = moment.save;
    own[last_restore] = moment.restore;
    own[takeovers] = static_cast<std::uint64_t>(replay_.takeovers);
    for (Rank rank = 0; own[digests] != 0 && std::cmp_less(rank, ranks_); ++rank) {
      if (rank != self_ && record.digests_of(rank) != nullptr) kept_digests_.push_back(rank);
    }
    for (std::size_t at = 0; at < newcomers_.size(); ++at) {
      if (record.digests_of(newcomers_[at]) != nullptr)
        own[word_of(at, keeper_and_calls)] = (self_ + std::uint64_t{1}) << kHalf | calls_.size();
      for (const auto block : blocks_for(newcomers_[at])) bytes_for_newcomers_[at] += block.size();
      if (bytes_for_newcomers_[at] == 0) continue;
      own[word_of(at, from_first_sender)] = ranks_ - self_;
      own[word_of(at, past_last_sender)] = self_ + 1;
    }
    if (replay_.is_behind()) return;
    own[giver_of_results] = self_;
    for (const auto result : blocks_for(kEveryRank)) own[bytes_of_results] += result.size();
  });
  return own;
}

Rank ReplaySteps::keeper_of_newcomer(std::size_t newcomer) const {
  return static_cast<Rank>(tally_[word_of(newcomer, keeper_and_calls)] >> kHalf) - 1;
}

std::pair<Rank, Rank> ReplaySteps::senders_to(std::size_t newcomer) const {
  return {ranks_ - tally_[word_of(newcomer, from_first_sender)],
          tally_[word_of(newcomer, past_last_sender)]};
}

// A call joins the record with its digest, so a record without digests has no blocks either.
StepSequence ReplaySteps::tally_details() {
  std::vector<std::uint32_t> own;
  Request request = images_.step("details", [&](PendingCall& /*pending*/) {
    own = own_details();
    details_.resize(own.size());
    return CheckpointSteps::maximum(std::as_bytes(std::span(own)),
                                    std::as_writable_bytes(std::span(details_)));
  });
  co_return co_await request;
}

std::vector<std::uint32_t> ReplaySteps::own_details() const {
  std::vector<std::uint32_t> own(ranks_);
  for (const Rank rank : kept_digests_) own[rank] = self_ + 1;
  for (std::size_t at = 0; at < newcomers_.size(); ++at) {
    for (auto [sender, end] = senders_to(at); sender < end; ++sender) {
      const std::uint64_t bytes = sender == self_ ? bytes_for_newcomers_[at] : 0;
      own.push_back(bytes >> kHalf);
      own.push_back(static_cast<std::uint32_t>(bytes));
    }
  }
  return own;
}

std::vector<Rank> ReplaySteps::those_with_images_at_home() const {
  std::vector<Rank> ranks;
  for (std::size_t at = 0; at < newcomers_.size(); ++at) {
    if (tally_[word_of(at, has_image_at_home)] != 0) ranks.push_back(newcomers_[at]);
  }
  return ranks;
}

// Those that this rank sends or receives.
std::vector<ReplaySteps::Message> ReplaySteps::messages() {
  std::vector<Message> list;
  const auto add = [&](const Message& message) {
    if (message.size > 0 && (message.from == self_ || message.to == self_)) list.push_back(message);
  };
  const std::size_t bytes_of_digests = tally_[digests] * sizeof(std::uint64_t);
  std::size_t half = ranks_;  // The next of `details_`.
  for (std::size_t at = 0; at < newcomers_.size(); ++at) {
    const Rank newcomer = newcomers_[at];
    const Rank keeper = keeper_of_newcomer(at);
    if (keeper < 0)
      throw std::runtime_error(
          fmt::format("the digests of rank {} died with their keeper", newcomer));
    add({Message::Kind::calls, keeper, newcomer, 0,
         tally_[word_of(at, keeper_and_calls)] & UINT32_MAX});
    add({Message::Kind::digests, keeper, newcomer, newcomer, bytes_of_digests});
    add({Message::Kind::results, static_cast<Rank>(tally_[giver_of_results]), newcomer, 0,
         tally_[bytes_of_results]});
    for (auto [from, end] = senders_to(at); from < end; ++from, half += 2) {
      add({Message::Kind::blocks, from, newcomer, 0,
           std::uint64_t{details_.at(half)} << kHalf | details_.at(half + 1)});
    }
  }
  if (details_.empty()) return list;
  for (Rank rank = 0; const Rank partner : images_.partners()) {
    const Rank keeper = static_cast<Rank>(details_[rank]) - 1;
    const Rank from = std::ranges::binary_search(newcomers_, rank) ? keeper : rank;
    if (keeper != partner && partner != rank)
      add({Message::Kind::digests, from, partner, rank, bytes_of_digests});
    ++rank;
  }
  return list;
}

void ReplaySteps::pack(const Message& message, std::byte* to) const {
  const ReplayRecord& record = replay_.record;
  if (!record.why_spoilt().empty()) throw std::runtime_error(record.why_spoilt());
  if (message.kind == Message::Kind::calls) return memory_.copy(calls_, to);
  if (message.kind == Message::Kind::digests)
    return memory_.copy(std::as_bytes(std::span(*record.digests_of(message.of))), to);
  // An earlier newcomer goes on keeping blocks after the tally.
  std::size_t left = message.size;
  for (const auto block :
       blocks_for(message.kind == Message::Kind::results ? kEveryRank : message.to)) {
    const auto counted = block.part(0, std::min(block.size(), left));
    record.sent().copy_out(counted, std::exchange(to, to + counted.size()));
    left -= counted.size();
  }
}

StepSequence ReplaySteps::trade_records() {
  std::vector<Message> sent;
  std::vector<Message> received;
  Images going;
  Images coming;
  const auto spell = [&](PendingCall& /*pending*/) {
    Pattern& pattern = images_.pattern_;
    for (const Message& message : messages()) {
      (message.from == self_ ? sent : received).push_back(message);
      (message.from == self_ ? pattern.sends : pattern.receives)
          .push_back({message.from == self_ ? message.to : message.from, message.size});
    }
    pattern.name = pattern_name(pattern_name("records", tally_).c_str(), details_);
    going.make_room_for(pattern.sends, memory_);
    coming.make_room_for(pattern.receives, memory_);
    session_.under_lock([&] {
      for (std::byte* next = going.bytes().data(); const Message& message : sent)
        pack(message, std::exchange(next, next + message.size));
    });
    return images_.exchange(going.bytes(), coming.bytes());
  };
  Request request = images_.step("records", spell);
  Outcome outcome = co_await request;
  if (failed(outcome)) co_return outcome;
  const engine::DigestKeepers keepers = images_.digest_keepers();
  session_.under_lock([&] {
    take_records(received, coming);
    replay_.record.become_keeper_of(keepers.kept);
  });
  session_.tell_keepers(keepers);
  check_what_was_heard();
  co_return outcome;
}

void ReplaySteps::take_records(const std::vector<Message>& received, const Images& bytes) {
  ReplayRecord& record = replay_.record;
  const bool is_newcomer = replay_.newcomer == Replay::Newcomer::lacks_image;
  Replayer::Fetched fetched{std::make_shared<Images>(bytes)};
  std::span<const std::byte> rest = bytes.bytes();
  for (const Message& message : received) {
    const std::span part = std::exchange(rest, rest.subspan(message.size)).first(message.size);
    if (message.kind == Message::Kind::blocks) {
      fetched.from[message.from] = part;
    } else if (message.kind == Message::Kind::results) {
      fetched.from[kEveryRank] = part;
    } else if (message.kind == Message::Kind::digests) {
      Digests kept(tally_[digests]);
      memory_.copy(part, reinterpret_cast<std::byte*>(kept.data()));
      record.keep_digests(message.of, std::move(kept));
    } else if (is_newcomer && record.why_spoilt().empty()) {
      calls_.resize(part.size());
      memory_.copy(part, calls_.data());
      record.adopt(base::decode<std::vector<CallInRecord>>(calls_).value(), self_, {});
    }
  }
  if (!is_newcomer || !record.why_spoilt().empty()) return;
  replay_.base = record.calls().front().sequence;
  replay_.takeovers = static_cast<std::int64_t>(tally_[takeovers]);
  const Replayer::Front front{news_.next,
                              {tally_[last_save], tally_[last_restore]},
                              tally_[is_saving] != 0,
                              tally_[is_moving] != 0};
  replay_.replayer.emplace(record, memory_, std::move(fetched), front);
}

// The node would refuse the recall, but only after the image had come in vain.
void ReplaySteps::check_what_was_heard() {
  bool lacks_results = false;
  session_.under_lock([&] {
    const std::vector<CallInRecord>& calls = replay_.record.calls();
    const auto first = std::ranges::find_if(calls, &CallInRecord::is_heard);
    lacks_results = replay_.newcomer == Replay::Newcomer::lacks_image && first != calls.end() &&
                    news_.since.value_or(UINT64_MAX) > first->sequence;
  });
  if (!lacks_results) return;
  session_.spoil_record(fmt::format(
      "the spare that took rank {} came after the last save, or had reached `record-size`", self_));
}

}  // namespace gridcast::checkpoint
