#include "engine/digest_keeping.hpp"

#include "base/checksum.hpp"
#include "grid/paths.hpp"

namespace gridcast::engine {
namespace {

const Route& route_to(NodeId node, const Waves& waves) {
  const auto [known, is_new] = waves.context.routes_to_keepers.try_emplace(node);
  if (is_new) known->second = Paths(waves.view.rank_map->map, waves.view.self).route(node);
  return known->second;
}

}  // namespace

std::uint64_t with_input(std::uint64_t digest, std::uint64_t checksum_of_input) {
  return base::checksum_of_numbers(digest, checksum_of_input);
}

void DigestKeeping::begin(const Waves& waves, std::span<const LocalCall> calls) {
  if (!calls.front().issue->recorded) return;
  const std::map<Slot, DigestKeepers>& keepers = waves.context.digest_keepers;
  for (const LocalCall& call : calls) {
    if (!keepers.contains(call.slot)) continue;
    for (const Rank rank : keepers.at(call.slot).kept) kept_.push_back({call.slot, rank});
  }
  missing_ = kept_.size();
  for (const LocalCall& call : calls) {
    const Recorded& recorded = call.issue->recorded.value();
    const Own own{call.slot, call.rank, recorded.digest};
    recorded.lacks_input ? incomplete_.push_back(own) : send(waves, own);
  }
}

void DigestKeeping::add_inputs(const Waves& waves, Buffers& buffers) {
  for (; lacks_inputs(); incomplete_.pop_back()) {
    const auto [slot, rank, digest] = incomplete_.back();
    const std::optional<std::uint64_t> checksum = buffers.checksum_of_input(slot);
    if (!checksum) return;
    send(waves, completed_.emplace_back(Own{slot, rank, with_input(digest, *checksum)}));
  }
}

void DigestKeeping::send(const Waves& waves, const Own& own) {
  const auto keepers = waves.context.digest_keepers.find(own.slot);
  if (keepers == waves.context.digest_keepers.end()) return;
  const NodeId node = waves.view.rank_map->node_of(keepers->second.keeper);
  if (node == waves.view.self) return keep(own.rank, own.digest);
  fabric::Label label = labelled(waves.label, Opcode::digest, static_cast<std::uint32_t>(own.rank));
  label.check = own.digest;
  waves.send(route_to(node, waves), label);
}

void DigestKeeping::on_packet(const fabric::Packet& packet) {
  keep(static_cast<Rank>(packet.label.tag), packet.label.check);
}

void DigestKeeping::keep(Rank rank, std::uint64_t digest) {
  for (Kept& kept : kept_) {
    if (kept.rank == rank && !std::exchange(kept.digest, digest)) --missing_;
  }
}

KeptDigests DigestKeeping::kept_by(Slot slot) const {
  KeptDigests digests;
  for (const Own& own : completed_) {
    if (own.slot == slot) digests.emplace_back(own.rank, own.digest);
  }
  for (const Kept& kept : kept_) {
    if (kept.by == slot) digests.emplace_back(kept.rank, kept.digest.value());
  }
  return digests;
}

}  // namespace gridcast::engine
