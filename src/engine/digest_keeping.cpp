#include "engine/digest_keeping.hpp"

#include "grid/paths.hpp"

namespace gridcast::engine {
namespace {

const Route& route_to(NodeId node, const Waves& waves) {
  const auto [known, is_new] = waves.context.routes_to_keepers.try_emplace(node);
  if (is_new) known->second = Paths(waves.view.rank_map->map, waves.view.self).route(node);
  return known->second;
}

}  // namespace

void DigestKeeping::begin(const Waves& waves, std::span<const LocalCall> calls) {
  if (!calls.front().issue->recorded) return;
  const std::map<Slot, DigestKeepers>& keepers = waves.context.digest_keepers;
  for (const LocalCall& call : calls) {
    if (!keepers.contains(call.slot)) continue;
    for (const Rank rank : keepers.at(call.slot).kept) kept_.push_back({call.slot, rank});
  }
  missing_ = kept_.size();
  for (const LocalCall& call : calls) {
    if (!keepers.contains(call.slot)) continue;
    const std::uint64_t digest = call.issue->recorded.value().digest;
    const NodeId node = waves.view.rank_map->node_of(keepers.at(call.slot).keeper);
    if (node == waves.view.self) {
      keep(call.rank, digest);
      continue;
    }
    fabric::Label label =
        labelled(waves.label, Opcode::digest, static_cast<std::uint32_t>(call.rank));
    label.check = digest;
    waves.send(route_to(node, waves), label);
  }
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
  for (const Kept& kept : kept_) {
    if (kept.by == slot) digests.emplace_back(kept.rank, kept.digest.value());
  }
  return digests;
}

}  // namespace gridcast::engine
