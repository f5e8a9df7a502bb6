#include "checkpoint/replay_record.hpp"

#include <algorithm>

#include "client/replay_layer.hpp"
#include "engine/local_view.hpp"

namespace gridcast::checkpoint {
namespace {

// Roughly, with its digests.
constexpr std::size_t kBytesOfACall = 128;

std::uint64_t checksum_of(const engine::Messages& messages) {
  std::uint64_t checksum = 0;
  for (const auto& [peer, count] : messages)
    checksum = base::checksum_of_numbers(checksum, peer, count);
  return checksum;
}

}  // namespace

ReplayRecord::ReplayRecord(ImageMemory& memory, std::size_t spares_bound)
    : memory_(memory),
      heard_{spares_bound},
      own_{spares_bound / kRanksToASpare},
      received_{own_.bound} {
  why_spoilt_.reserve(engine::kLongestReason);  // So spoil() needs no memory.
  spoil("no begin_timestep() has saved yet");
}

void ReplayRecord::begin(Sequence base, Rank self, const std::vector<Rank>& kept) {
  adopt({{.sequence = base, .begins_timestep = true}}, self, {});
  for (const Rank rank : kept) digests_[rank];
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
  digests_.clear();
  sent_.clear();
  for (Room* room : {&heard_, &own_, &received_}) *room = {room->bound};
}

void ReplayRecord::spoil(std::string_view cause) noexcept {
  if (why_spoilt_.empty()) why_spoilt_ = cause.substr(0, engine::kLongestReason);
}

std::uint64_t ReplayRecord::digest_of(const engine::CollectiveArgs& call,
                                      std::span<const std::byte> input) const {
  return base::checksum_of_numbers(engine::fingerprint(call), checksum_of(call.sends),
                                   checksum_of(call.receives), memory_.checksum(input));
}

void ReplayRecord::keep_blocks(const engine::CollectiveArgs& call, std::span<const std::byte> input,
                               const client::CommStatus& world) {
  const std::vector<PeerBlock> blocks = blocks_sent(call, *world.identity);
  heard_.used += heard_bytes(call, *world.identity);
  own_.used += kBytesOfACall + SentBlocks::bytes_to_keep(blocks);
  for (const PeerBlock& block : blocks_received(call, *world.identity))
    received_.used += block.size;
  if (own_.used > own_.bound || received_.used > received_.bound)
    return spoil(client::kReachedBound);
  sent_.keep(world.next, input, blocks);
}

void ReplayRecord::open(CallInRecord call, std::uint64_t digest) {
  open_.emplace_back(std::move(call), digest);
}

bool ReplayRecord::commit(const engine::Finished& success) {
  if (open_.empty() || open_.front().first.sequence != success.sequence) return false;
  calls_.push_back(std::move(open_.front().first));
  calls_.back().algorithm = success.algorithm;
  digests_[self_].push_back(open_.front().second);
  open_.pop_front();
  for (const auto& [rank, digest] : success.kept_digests) {
    if (const auto kept = digests_.find(rank); kept != digests_.end() && rank != self_)
      kept->second.push_back(digest);
  }
  return true;
}

void ReplayRecord::add_timestep(Sequence call) {
  calls_.push_back({.sequence = call, .begins_timestep = true});
  count_timestep();
}

void ReplayRecord::count_timestep() {
  for (Room* room : {&heard_, &own_, &received_}) room->used_before_timestep = room->used;
  own_.used += kBytesOfACall;
}

RecordSpace ReplayRecord::space_for_timestep() const {
  return std::max({heard_.space(), own_.space(), received_.space()});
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

void ReplayRecord::keep_digests_only_of(const std::vector<Rank>& kept) {
  std::erase_if(digests_, [&](const auto& entry) {
    return entry.first != self_ && !std::ranges::binary_search(kept, entry.first);
  });
  for (const Rank rank : kept) digests_[rank];
}

}  // namespace gridcast::checkpoint
