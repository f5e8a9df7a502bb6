#include "checkpoint/replay_record.hpp"

#include <algorithm>

#include "base/block_checksum.hpp"
#include "client/replay_layer.hpp"
#include "engine/digest_keeping.hpp"
#include "engine/local_view.hpp"
#include "engine/problem.hpp"

namespace gridcast::checkpoint {
namespace {

// Roughly, with its digests.
constexpr std::size_t kBytesOfACall = 128;
// In a batch. A longer one takes about as long as the fence that lets spares hear it.
constexpr std::size_t kLongestKeptResult = 64 << 10;
constexpr std::size_t kLongestInputReadFirst = 64 << 10;

std::uint64_t checksum_of(const engine::Messages& messages) {
  std::uint64_t checksum = 0;
  for (const auto& [peer, count] : messages)
    checksum = base::checksum_of_numbers(checksum, peer, count);
  return checksum;
}

// The stand-in of an input that is used in place may have yet to be filled.
std::span<const std::byte> input_of(const PendingCall& pending) {
  const CallBuffers& buffers = pending.buffers;
  return buffers.unfinished_copy() != nullptr ? buffers.input() : buffers.node_input();
}

}  // namespace

NextCall::NextCall(const engine::CollectiveArgs& call, const PendingCall& pending)
    : call(call),
      world(*pending.status->identity),
      input(input_of(pending)),
      output_size(pending.buffers.node_output().size()),
      sequence(pending.status->batch ? pending.status->batch->sequence : pending.status->next),
      place(pending.status->batch ? std::optional(pending.status->batch->calls) : std::nullopt),
      fingerprint(base::checksum_of_numbers(engine::fingerprint(call), place ? 1 : 0)),
      shared_bytes(heard_bytes(call, world)) {
  const bool all_get_it =
      call.collective != Collective::reduce && call.collective != Collective::reduce_scatter;
  // Only the node may write a result that its ranks share, so that must be heard.
  is_kept_by_ranks = place && all_get_it && !call.shares_result && shared_bytes > 0 &&
                     shared_bytes <= kLongestKeptResult;
  const CallBuffers& buffers = pending.buffers;
  const bool moves_own_input =
      buffers.unfinished_copy() == nullptr && !buffers.shared_copies() && !buffers.owners()[0];
  is_long_sum_of_ranks = call.collective == Collective::allreduce && call.op != Op::custom &&
                         !place && world.homes.per_node() > 1 && moves_own_input &&
                         input.size() > kLongestInputReadFirst;
}

ReplayRecord::ReplayRecord(ImageMemory& memory, const SaveTiming& bounds)
    : memory_(memory),
      bounds_(bounds),
      heard_{bounds.record_bytes},
      own_{bounds.record_bytes_in_memory / kRanksToASpare},
      received_{own_.bound} {
  why_spoilt_.reserve(engine::kLongestReason);  // So spoil() needs no memory.
  spoil("no begin_timestep() has saved yet");
}

void ReplayRecord::begin(Sequence base, Rank self, const std::vector<Rank>& kept) {
  adopt({{.sequence = base, .begins_timestep = true}}, self, {});
  become_keeper_of(kept);
  timesteps_ = 1;
}

void ReplayRecord::adopt(std::vector<CallInRecord> calls, Rank self, Digests own) {
  forget();
  self_ = self;
  calls_ = std::move(calls);
  digests_[self] = std::move(own);
}

void ReplayRecord::forget() noexcept {
  why_spoilt_.clear();
  calls_.clear();
  open_.clear();
  answered_ = redo_bytes_ = most_redo_bytes_ = 0;
  redone_fence_.reset();
  timesteps_ = 0;
  digests_.clear();
  sent_.clear();
  for (Room* room : {&heard_, &own_, &received_}) *room = {room->bound};
}

void ReplayRecord::spoil(std::string_view cause) noexcept {
  if (why_spoilt_.empty()) why_spoilt_ = cause.substr(0, engine::kLongestReason);
}

void ReplayRecord::give_memory_back() noexcept {
  spoil(client::kLackedMemory);
  sent_.give_memory_back();
}

std::uint64_t ReplayRecord::digest_without_input(const NextCall& next) const {
  return base::checksum_of_numbers(next.place > 0U ? last_digest_ : 0, next.fingerprint,
                                   checksum_of(next.call.sends), checksum_of(next.call.receives));
}

std::uint64_t ReplayRecord::digest_of(const NextCall& next) {
  return last_digest_ =
             engine::with_input(digest_without_input(next),
                                memory_.has_real_bytes() ? base::BlockChecksum::of(next.input)
                                                         : memory_.checksum(next.input));
}

void ReplayRecord::mark_with_digest(const NextCall& next, engine::Recorded& recorded) {
  recorded.lacks_input = next.is_long_sum_of_ranks && memory_.has_real_bytes();
  recorded.digest = recorded.lacks_input ? digest_without_input(next) : digest_of(next);
}

void ReplayRecord::keep_blocks(std::size_t index, const NextCall& next) {
  const std::vector<PeerBlock> blocks = blocks_sent(next.call, next.world);
  note_own_room();
  own_.used += kBytesOfACall + SentBlocks::bytes_to_keep(blocks);
  if (next.is_kept_by_ranks) {
    own_.used += SentBlocks::bytes_to_keep({{kEveryRank, 0, next.shared_bytes}});
    received_.used += next.shared_bytes;
  } else {
    heard_.used += next.shared_bytes;
  }
  for (const PeerBlock& block : blocks_received(next.call, next.world))
    received_.used += block.size;
  if (own_.used > own_.bound || received_.used > received_.bound)
    return spoil(client::kReachedBound);
  sent_.keep(index, next.input, blocks);
  note_own_room();
}

void ReplayRecord::note_own_room() {
  own_.bound = std::min(bounds_.record_bytes / kRanksToASpare,
                        sent_.room(own_.used, bounds_.record_bytes_in_memory / kRanksToASpare));
}

void ReplayRecord::open(const NextCall& next) {
  const engine::CollectiveArgs& call = next.call;
  OpenCall open{.call = {next.sequence, next.fingerprint},
                .digest = call.recorded.value().digest,
                .lacks_input = call.recorded.value().lacks_input,
                .keeps_result = next.is_kept_by_ranks,
                .has_result_as_input =
                    call.collective == Collective::broadcast && call.root == next.world.rank};
  open.call.is_heard = engine::is_heard(call);
  const bool may_be_redone = next.place && !engine::is_always_a_fence(call);
  if (may_be_redone) open.redo_bytes = Redo::bytes_to_keep(call, next.input.size());
  redo_bytes_ += open.redo_bytes;
  if (redo_bytes_ > most_redo_bytes_)
    own_.used += redo_bytes_ - std::exchange(most_redo_bytes_, redo_bytes_);
  keep_blocks(calls_.size() + open_.size(), next);
  if (!why_spoilt_.empty()) return;
  if (may_be_redone) {
    std::vector<PeerBlock> received = blocks_received(call, next.world);
    if (open.keeps_result && !open.has_result_as_input)
      received.push_back({kEveryRank, 0, next.shared_bytes});
    open.redo.emplace(call, *next.place, next.input, next.output_size, std::move(received),
                      memory_);
  }
  open_.push_back(std::move(open));
}

bool ReplayRecord::note_success(const engine::Finished& success, PendingCall& pending) {
  if (answered_ == open_.size() || open_[answered_].call.sequence != success.sequence) return false;
  OpenCall& open = open_[answered_];
  open.call.algorithm = success.algorithm;
  if (open.lacks_input) open.digest = success.kept_digests.at(0).second;
  if (open.keeps_result) {
    keep_result(calls_.size() + answered_,
                open.has_result_as_input ? input_of(pending) : pending.node_output());
  }
  ++answered_;
  if (pending.report.is_provisional() && !success.is_fence) {
    open.redo.value().note_result(pending.node_output());
  } else {
    commit(answered_, success.kept_digests);
  }
  return true;
}

void ReplayRecord::keep_result(std::size_t index, std::span<const std::byte> result) {
  sent_.keep(index, result, {{kEveryRank, 0, result.size()}});
}

void ReplayRecord::commit(std::size_t calls, const engine::KeptDigests& kept_digests) {
  open_[calls - 1].call.has_digests = true;
  digests_[self_].push_back(open_[calls - 1].digest);
  for (const auto& [rank, digest] : kept_digests) {
    if (const auto kept = digests_.find(rank); kept != digests_.end() && rank != self_)
      kept->second.push_back(digest);
  }
  for (answered_ -= calls; calls > 0; --calls) {
    calls_.push_back(std::move(open_.front().call));
    redo_bytes_ -= open_.front().redo_bytes;
    open_.pop_front();
  }
}

std::optional<Redo> ReplayRecord::first_to_redo(engine::BatchPlace from) const {
  if (answered_ == 0) return std::nullopt;
  const engine::BatchPlace first = open_.front().redo.value().place();
  const std::size_t index = std::max(from, first) - first;
  return index < answered_ ? open_[index].redo : std::nullopt;
}

// A call that was only a transfer may now be a fence, since no pattern is known any more.
void ReplayRecord::note_redone(engine::BatchPlace place) {
  if (const auto kept_digests = std::exchange(redone_fence_, std::nullopt))
    commit(place + 1 - open_.front().redo.value().place(), *kept_digests);
}

void ReplayRecord::add_timestep(Sequence call) {
  calls_.push_back({.sequence = call, .begins_timestep = true});
  count_timestep();
}

void ReplayRecord::count_timestep() {
  for (Room* room : {&heard_, &own_, &received_}) room->used_before_timestep = room->used;
  own_.used += kBytesOfACall;
  ++timesteps_;
}

std::int64_t ReplayRecord::capacity() const {
  std::size_t further = INT32_MAX;
  for (const Room* room : {&heard_, &own_, &received_}) {
    const std::size_t of_timestep = room->used - room->used_before_timestep;
    if (of_timestep > room->bound) return 0;
    if (of_timestep > 0)
      further = std::min(further, (room->bound - std::min(room->used, room->bound)) / of_timestep);
  }
  return timesteps_ + static_cast<std::int64_t>(further);
}

std::size_t ReplayRecord::count_digests() const {
  const auto own = digests_.find(self_);
  return own == digests_.end() ? 0 : own->second.size();
}

const Digests* ReplayRecord::digests_of(Rank rank) const {
  const auto found = digests_.find(count_digests() == 0 ? self_ : rank);
  return found != digests_.end() && found->second.size() == count_digests() ? &found->second
                                                                            : nullptr;
}

// It drops none. A new keeper may be a newcomer, whose digests count only once it has its image.
void ReplayRecord::become_keeper_of(const std::vector<Rank>& kept) {
  for (const Rank rank : kept) digests_[rank];
}

}  // namespace gridcast::checkpoint
