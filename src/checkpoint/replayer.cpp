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

void Replayer::recall(engine::CollectiveArgs& call, std::span<const std::byte> input,
                      const client::CommStatus& world) {
  const client::CommIdentity& identity = *world.identity;
  const auto differs = [&](std::string_view how) {
    record_.spoil(fmt::format("the newcomer of rank {} differs in collective {} ({}): {}",
                              identity.rank, world.next, name(call.collective), how));
  };
  if (awaits_timestep()) return differs("the dead rank called begin_timestep() there");
  if (!call.refusal.empty()) return differs(call.refusal);
  if (record_.calls()[next_].sequence != world.next ||
      record_.digest_of(call, input) != record_.digests_of(identity.rank)->at(next_digest_))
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
  record_.keep_blocks(call, input, world);
  if (!record_.why_spoilt().empty()) return;
  open_.push_back(std::move(recall));
  ++next_;
  ++next_digest_;
  call.is_recall = true;
  call.deadline.reset();
}

void Replayer::complete(std::span<std::byte> output, engine::Finished& success) {
  const OpenRecall& recall = open_.front();
  for (const auto& [offset, bytes] : recall.blocks) memory_.copy(bytes, output.data() + offset);
  success.algorithm = record_.calls()[recall.place].algorithm;
  open_.pop_front();
}

}  // namespace gridcast::checkpoint
