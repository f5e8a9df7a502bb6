#include "checkpoint/replayer.hpp"

#include <fmt/format.h>

namespace gridcast::checkpoint {

// No call of the record has failed, so each number that is passed was a success.
void Replayer::pass_timestep(client::CommStatus& world) {
  ++next_;
  const Sequence next = has_calls_left() ? record_.calls()[next_].sequence : front_.open;
  world.successes += next - std::exchange(world.next, next);
  record_.count_timestep();
}

void Replayer::recall(engine::CollectiveArgs& call, const PendingCall& pending) {
  const NextCall next(call, pending);
  const client::CommIdentity& identity = next.world;
  const auto differs = [&](std::string_view how) {
    record_.spoil(fmt::format("the newcomer of rank {} differs in collective {} ({}): {}",
                              identity.rank, next.sequence, name(call.collective), how));
  };
  if (awaits_timestep()) return differs("the dead rank called begin_timestep() there");
  if (!call.refusal.empty()) return differs(call.refusal);
  const CallInRecord& recorded = record_.calls()[next_];
  const std::uint64_t digest = record_.digest_of(next);
  if (recorded.sequence != next.sequence || recorded.fingerprint != next.fingerprint ||
      (recorded.has_digests && digest != record_.digests_of(identity.rank)->at(next_digest_)))
    return differs("its arguments or its input are not the dead rank's");
  OpenRecall recall{next_};
  for (const auto& [peer, offset, size] : blocks_received(call, identity)) {
    std::span<const std::byte>& left = fetched_.from[peer];
    if (left.size() < size) {
      return record_.spoil(fmt::format("rank {} died, and so did rank {}, which had sent it blocks",
                                       identity.rank, peer));
    }
    recall.blocks.emplace_back(offset, left.first(size));
    left = left.subspan(size);
  }
  if (next.is_kept_by_ranks) {
    std::span<const std::byte>& left = fetched_.from[kEveryRank];
    if (left.size() < next.shared_bytes)
      return record_.spoil("no rank is left with a batch's results");
    recall.result = std::exchange(left, left.subspan(next.shared_bytes)).first(next.shared_bytes);
    if (call.collective != Collective::broadcast || call.root != identity.rank)
      recall.blocks.emplace_back(0, recall.result);
  }
  record_.keep_blocks(next_, next);
  if (!record_.why_spoilt().empty()) return;
  open_.push_back(std::move(recall));
  ++next_;
  if (recorded.has_digests) ++next_digest_;
  call.is_recall = true;
  if (next.is_kept_by_ranks) call.recorded = {.is_kept_by_ranks = true};
  call.deadline.reset();
}

void Replayer::complete(std::span<std::byte> output, engine::Finished& success) {
  const OpenRecall& recall = open_.front();
  for (const auto& [offset, bytes] : recall.blocks) memory_.copy(bytes, output.data() + offset);
  if (!recall.result.empty()) record_.keep_result(recall.place, recall.result);
  success.algorithm = record_.calls()[recall.place].algorithm;
  open_.pop_front();
}

}  // namespace gridcast::checkpoint
