// Saving and restoring. Each rank keeps its own image and its partner keeps a copy, as in the
// double checkpoints of Charm++. The messages are ordinary collectives of the world:
//
//   save     sizes   allgather  how large each rank's image is. A request does without it.
//            copy    exchange   each image goes to its partner. Its success confirms them.
//
//   restore  survey  allreduce  who still holds what
//            fetch   exchange   copies go to the ranks that have lost their own, if any have
//            remake  exchange   images go to the present partners that lack them. Its success is
//                               the restore's, and only then are the program's buffers written.
//
// Invariants, which tests/model/checkpoints.pml checks:
//
// 1. A step writes only to the draft, which replaces what is confirmed once the step has succeeded.
// 2. A step has one outcome on all live ranks, and a rank that was left out forgets all. So any
//    image that is held is of the newest confirmed checkpoint, and needs no version.
// 3. Which step comes next follows from agreed outcomes alone. Whatever goes wrong on one rank,
//    such as a want of memory, refuses a step for all.
//
// engine/era.hpp says how other calls are held back until a restore has succeeded.
// disk_steps.hpp has the steps that a job with checkpoints on disk makes before these.
#include <fmt/format.h>

#include <algorithm>

#include "client/checkpoint_steps.hpp"

namespace gridcast {
namespace client {

void CheckpointSteps::check_call() {
  session_.require_no_batch("a checkpoint cannot be saved or restored");
  if (!is_world())
    throw std::invalid_argument("a checkpoint is of the whole job: call this on the world");
  // It may be newer than the era that the step bears, but then the step fails.
  era_ = session_.latest_era();
  if (!era_)
    throw std::invalid_argument(
        "this job keeps no checkpoints: run it with --checkpoints memory or disk");
}

const StateImage& CheckpointSteps::image() {
  if (image_) return *image_;
  for (const RankState::Part& part : state_.parts) session_.require_unheld(part.bytes);
  return image_.emplace(state_, memory_);
}

Call CheckpointSteps::exchange(std::span<const std::byte> input,
                               std::span<std::byte> output) const {
  return Communicator::typed(pattern_, input, output);
}

std::vector<PeerCount> CheckpointSteps::copies_to_keep(const std::vector<std::size_t>& sizes) {
  std::vector<PeerCount> copies;
  for (Rank rank = 0; rank < ranks_; ++rank) {
    if (partners()[rank] == self_) copies.push_back({rank, sizes[rank]});
  }
  return copies;
}

Outcome CheckpointSteps::save() {
  if (disk_) {
    if (Outcome outcome = disk_->advance().wait(); failed(outcome)) return outcome;
  }
  // A rank's word is its image's size, whether it is asked to stop, and in the top byte its node's
  // wish.
  constexpr unsigned kWishShift = 56;
  constexpr std::size_t kStop = std::size_t{1} << (kWishShift - 1);
  bool stops = false;
  std::size_t word = 0;
  std::vector<Wish> wishes;
  Outcome outcome =
      step("sizes", [&](PendingCall& /*pending*/) {
        if (image().size() >= kStop) throw std::bad_alloc();
        word = image().size() | static_cast<std::size_t>(own_wish()) << kWishShift;
        if (whole_ == Collective::save && store_.settings.is_asked_to_stop()) word |= kStop;
        sizes_.resize(ranks_);
        wishes.reserve(ranks_);
        return Communicator::typed(Collective::allgather, std::span(&word, 1), sizes_);
      }).wait();
  if (failed(outcome)) return outcome;
  for (std::size_t& size : sizes_) {
    wishes.push_back(static_cast<Wish>(size >> kWishShift));
    stops = stops || (size & kStop) != 0;
    size &= kStop - 1;
  }
  outcome = step("copy", [&](PendingCall& pending) { return copy(pending, sizes_); }).wait();
  if (failed(outcome)) return outcome;
  store_.sizes = std::move(sizes_);
  store_.catch_up(handle_.identity().incarnation);
  store_.disk.has_unwritten_checkpoint = true;
  if (stops) return stop();
  outcome = hand_over(wishes, std::move(outcome));
  if (disk_ && !failed(outcome)) disk_->write_if_due();
  return outcome;
}

// If the flush fails, the job goes on, and its next save tries again.
Outcome CheckpointSteps::stop() {
  Outcome outcome = flush();
  if (failed(outcome)) return outcome;
  session_.leave();
  store_.settings.stop();
  return outcome;
}

Outcome CheckpointSteps::flush() {
  Outcome outcome = step("flush", [](PendingCall& /*pending*/) { return Call(); }).wait();
  return disk_ && !failed(outcome) ? disk_->flush().wait() : outcome;
}

// A request is one collective, so each partner must know already how much will come.
Request CheckpointSteps::start_save() {
  if (disk_) {
    if (Request request = disk_->advance(); failed(request.wait())) return request;
    disk_->write_if_due();  // The last checkpoint, since this one has yet to be confirmed.
    store_.disk.has_unwritten_checkpoint = true;
  }
  Request request = step("request", [&](PendingCall& pending) {
    if (store_.sizes.empty() || store_.sizes[self_] != image().size()) {
      throw std::invalid_argument(
          "start_save() needs a state of the last checkpoint's size: use save() for the first "
          "checkpoint, and when the size changes");
    }
    return copy(pending, store_.sizes);
  });
  if (is_world()) store_.note_request(Access::shared_pending(request));
  return request;
}

Call CheckpointSteps::copy(PendingCall& pending, const std::vector<std::size_t>& sizes) {
  CheckpointShare& draft = store_.draft;
  draft.own.make_room_for({{self_, sizes[self_]}}, memory_);
  draft.copies.make_room_for(copies_to_keep(sizes), memory_);
  image().pack(draft.own.bytes());
  pattern_ = {.name = pattern_name("copy", sizes),
              .sends = {{partners()[self_], sizes[self_]}},
              .receives = draft.copies.list()};
  store_.confirm_by(pending);
  return exchange(draft.own.bytes(), draft.copies.bytes());
}

// Memory has the newest, unless the job has just begun or has lost both of some rank's images.
Outcome CheckpointSteps::find_checkpoint() {
  if (!disk_) return survey();
  Outcome outcome = disk_->meet().wait();
  if (failed(outcome)) return outcome;
  if (disk_->is_open()) {
    outcome = survey();
    if (outcome.peek() != Error::no_checkpoint) return outcome;
  }
  outcome = disk_->load(&state_).wait();
  return failed(outcome) ? outcome : survey();
}

Outcome CheckpointSteps::restore() {
  Outcome outcome = find_checkpoint();
  for (const auto& [kept, kept_on] : {std::pair(&CheckpointShare::copies, &Holding::copy_on),
                                      std::pair(&CheckpointShare::escrow, &Holding::escrow_on)}) {
    const auto is_found = [on = kept_on](const Holding& it) { return it.is_to_fetch(on); };
    if (!failed(outcome) && std::ranges::any_of(holdings_, is_found))
      outcome = fetch(kept, kept_on);
  }
  return failed(outcome) ? outcome : remake();
}

Outcome CheckpointSteps::survey() {
  std::vector<Holding> held;
  Request request = step("survey", [&](PendingCall& /*pending*/) {
    image();
    held.resize(ranks_);
    holdings_.resize(ranks_);
    for (const auto& [rank, size] : store_.confirmed.copies.list())
      held[rank] = {.size = size, .copy_on = static_cast<std::uint64_t>(self_) + 1};
    for (const auto& [rank, size] : store_.confirmed.escrow.list()) {
      held[rank].size = size;
      held[rank].escrow_on = static_cast<std::uint64_t>(self_) + 1;
    }
    for (const auto& [rank, size] : store_.confirmed.own.list()) {
      held[rank].size = size;
      held[rank].has_own = 1;
    }
    return Call{.collective = Collective::allreduce,
                .input = std::as_bytes(std::span(held)),
                .output = std::as_writable_bytes(std::span(holdings_)),
                .type = Type::u64,
                .op = Op::max};
  });
  Outcome outcome = request.wait();
  if (failed(outcome) || std::ranges::count(holdings_, 0U, &Holding::size) == 0) return outcome;
  return no_checkpoint(Access::pending(request).report);
}

// The others have this outcome too, so with no memory for it the rank dies.
Outcome CheckpointSteps::no_checkpoint(const OutcomeData& survey) const noexcept {
  const auto report = std::make_shared<OutcomeData>(survey);
  report->error = Error::no_checkpoint;
  report->algorithm.clear();
  for (Rank rank = 0; rank < ranks_; ++rank) {
    if (holdings_[rank].size == 0) report->culprits.push_back(rank);
  }
  return Access::outcome(report);
}

// A rank's copies lie end to end, so one that has several sends them all or none.
Outcome CheckpointSteps::fetch(Images CheckpointShare::*kept, std::uint64_t Holding::*kept_on) {
  const Holding& own = holdings_[self_];
  const auto spell = [&](PendingCall& /*pending*/) {
    std::vector<bool> sends(ranks_);
    for (const Holding& holding : holdings_) {
      if (holding.is_to_fetch(kept_on)) sends[holding.*kept_on - 1] = true;
    }
    std::span<std::byte> input;
    std::span<std::byte> output;
    if (sends[self_]) {
      pattern_.sends = (store_.confirmed.*kept).list();
      input = (store_.confirmed.*kept).bytes();
    }
    if (const Rank keeper = static_cast<Rank>(own.*kept_on) - 1; keeper >= 0 && sends[keeper]) {
      store_.draft.own.make_room_for({{self_, own.size}}, memory_);
      pattern_.receives = {{keeper, own.size}};
      output = store_.draft.own.bytes();
    }
    pattern_.name = pattern_name("fetch", holdings_);
    return exchange(input, output);
  };
  Outcome outcome = step("fetch", spell).wait();
  if (failed(outcome)) return outcome;
  if (own.is_to_fetch(kept_on)) std::swap(store_.confirmed.own, store_.draft.own);
  for (Holding& holding : holdings_) holding.has_own |= holding.is_to_fetch(kept_on) ? 1 : 0;
  return outcome;
}

// Likewise, a rank whose copies are not just those that it should keep gets them all again.
Outcome CheckpointSteps::remake() {
  const std::span<const std::byte> own = store_.confirmed.own.bytes();
  std::vector<bool> receives;
  Request request = step("remake", [&](PendingCall& /*pending*/) {
    image().require_fit(own);
    receives.resize(ranks_);
    for (Rank rank = 0; rank < ranks_; ++rank) {
      const Holding& holding = holdings_[rank];
      sizes_.push_back(holding.size);
      if (holding.keeper() == partners()[rank]) continue;
      receives[partners()[rank]] = true;
      if (holding.copy_on != 0) receives[holding.keeper()] = true;
    }
    if (receives[partners()[self_]]) pattern_.sends = {{partners()[self_], own.size()}};
    std::span<std::byte> output;
    if (receives[self_]) {
      pattern_.receives = copies_to_keep(sizes_);
      store_.draft.copies.make_room_for(pattern_.receives, memory_);
      output = store_.draft.copies.bytes();
    }
    pattern_.name = pattern_name("remake", holdings_);
    return exchange(own.first(pattern_.sends.empty() ? 0 : own.size()), output);
  });
  Outcome outcome = request.wait();
  if (failed(outcome)) return outcome;
  if (receives[self_]) std::swap(store_.confirmed.copies, store_.draft.copies);
  store_.confirmed.escrow = {};
  store_.sizes = std::move(sizes_);
  if (session_.finish_restore(*handle_.status,
                              [this] { image().unpack(store_.confirmed.own.bytes()); }))
    return outcome;
  return Access::outcome(evicted_outcome(Access::pending(request).report));
}

}  // namespace client

Outcome Communicator::save(const RankState& state) {
  return client::CheckpointSteps(*handle_, state, Collective::save).save();
}

Request Communicator::start_save(const RankState& state) {
  return client::CheckpointSteps(*handle_, state, Collective::save).start_save();
}

Outcome Communicator::flush() {
  return client::CheckpointSteps(*handle_, {}, Collective::save).flush();
}

// A rank that comes late never sees the tries that further deaths have spoilt. So all ranks have
// one outcome only if none returns those.
Outcome Communicator::restore(const RankState& state) {
  for (;;) {
    const bool may_succeed = handle_->session->begin_restore(handle_->identity());
    Outcome outcome = client::CheckpointSteps(*handle_, state, Collective::restore).restore();
    if (outcome.peek() != Error::restore_needed || !may_succeed) return outcome;
    outcome.error();  // Or it would be logged as one that the program overlooked.
  }
}

// It stays in the era of the restore that failed. After a further death it must fail in turn, since
// the newcomer begins with restore().
Outcome Communicator::start_over(const RankState& state) {
  Outcome outcome = client::CheckpointSteps(*handle_, state, Collective::restore).save();
  if (outcome.peek() == Error::none) handle_->session->finish_restore(*handle_->status, [] {});
  return outcome;
}

}  // namespace gridcast
