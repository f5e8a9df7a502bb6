#include "engine/census.hpp"

#include <algorithm>

#include "base/invariant.hpp"

namespace gridcast::engine {
namespace {

// No plan's channel has a tag this high.
constexpr std::uint32_t kTallyTag = 1U << 31U;
constexpr std::uint32_t kFindingsTag = kTallyTag + Parcel::kTags;
// In place of a plan's, so that a node which takes no census cannot match.
constexpr std::uint32_t kHashOfCensus = 0xce5505U;

template <class T>
T unwrap(const Parcel& parcel) {
  std::optional<T> contents = base::decode<T>(parcel.bytes());
  GRIDCAST_ASSERT(contents);
  return std::move(*contents);
}

bool is_on_channel(Opcode opcode) { return opcode <= Opcode::resend; }

}  // namespace

Census::Census(const Waves& waves, std::span<const LocalCall> calls)
    : waves_(waves), calls_(calls.begin(), calls.end()), matching_(waves, *this, calls) {
  matching_.on_planned({.common = kHashOfCensus});
  const plan::Branch& tree = waves.view.calls;
  for (const Route& child : tree.children)
    from_children_.emplace_back(waves.context, waves.label, Parcel::Ends{kTallyTag, child});
  if (tree.parent) {
    down_.emplace(waves.context, waves.label,
                  Parcel::Ends{kFindingsTag, tree.parent, tree.children});
  }
}

bool Census::wants(const fabric::Packet& packet) const {
  const Opcode opcode = opcode_of(packet);
  if (is_on_channel(opcode)) return packet.label.tag >= kTallyTag;
  return !matching_.matched() && (opcode == Opcode::called || opcode == Opcode::matched);
}

void Census::on_packet(fabric::Packet&& packet) {
  if (!is_on_channel(opcode_of(packet))) return matching_.on_packet(packet);
  if (packet.label.tag >= kFindingsTag) {
    if (down_) down_->on_packet(std::move(packet));
    return;
  }
  for (Parcel& parcel : from_children_) {
    if (parcel.comes_from(packet.source)) return parcel.on_packet(std::move(packet));
  }
  if (up_) up_->on_packet(std::move(packet));
}

bool Census::advance() {
  matching_.advance_call();
  matching_.advance();
  bool more = false;
  for (Parcel& parcel : from_children_) more |= parcel.run();
  if (!has_sent_tally_ && std::ranges::all_of(from_children_, &Parcel::done)) send_tally();
  if (up_) more |= up_->run();
  if (down_) more |= down_->run();
  if (!findings_ && down_ && down_->done() && matching_.matched())
    findings_ = unwrap<CensusFindings>(*down_);
  return more;
}

void Census::send_tally() {
  has_sent_tally_ = true;
  const RankMap& rank_map = *waves_.view.rank_map;
  // A pattern with no name is used once, which does not pay for routing the whole grid's trades.
  Tally tally(MessageLayout(rank_map, calls_), rank_map, !calls_.front().issue->name.empty());
  for (const Parcel& parcel : from_children_) tally.add(unwrap<Tally>(parcel), rank_map);
  const plan::Branch& tree = waves_.view.calls;
  if (tree.parent) {
    up_.emplace(waves_.context, waves_.label, Parcel::Ends{kTallyTag, {}, {*tree.parent}},
                base::encode(tally));
  } else {
    down_.emplace(waves_.context, waves_.label, Parcel::Ends{kFindingsTag, {}, tree.children},
                  base::encode(std::move(tally).findings()));
  }
}

}  // namespace gridcast::engine
