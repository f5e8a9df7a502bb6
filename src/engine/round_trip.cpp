#include "engine/round_trip.hpp"

#include <algorithm>

namespace gridcast::engine {
namespace {

// No plan's channel has a tag this high.
constexpr std::uint32_t kUpTag = 1U << 31U;
constexpr std::uint32_t kDownTag = kUpTag + Parcel::kTags;

}  // namespace

RoundTrip::RoundTrip(const Waves& waves, Summarize summarize)
    : waves_(waves), summarize_(std::move(summarize)) {
  const plan::Branch& tree = waves.view.calls;
  for (const Route& child : tree.children)
    from_children_.emplace_back(waves.context, waves.label, Parcel::Ends{kUpTag, child});
  if (tree.parent)
    down_.emplace(waves.context, waves.label, Parcel::Ends{kDownTag, tree.parent, tree.children});
}

bool RoundTrip::wants(const fabric::Packet& packet) {
  return is_on_channel(opcode_of(packet)) && packet.label.tag >= kUpTag;
}

void RoundTrip::on_packet(fabric::Packet&& packet) {
  is_at_rest_ = false;
  if (packet.label.tag >= kDownTag) {
    if (down_) down_->on_packet(std::move(packet));
    return;
  }
  for (Parcel& parcel : from_children_) {
    if (parcel.comes_from(packet.source)) return parcel.on_packet(std::move(packet));
  }
  if (up_) up_->on_packet(std::move(packet));
}

bool RoundTrip::advance() {
  if (is_at_rest_) return false;
  bool more = false;
  for (Parcel& parcel : from_children_) more |= parcel.run();
  if (!has_sent_summary_ && std::ranges::all_of(from_children_, &Parcel::done)) send_summary();
  if (up_) more |= up_->run();
  if (down_) more |= down_->run();
  is_at_rest_ = !more && answer() != nullptr && down_->is_at_rest() &&
                (!up_ || up_->is_at_rest()) &&
                std::ranges::all_of(from_children_, &Parcel::is_at_rest);
  return more;
}

void RoundTrip::send_summary() {
  has_sent_summary_ = true;
  const plan::Branch& tree = waves_.view.calls;
  if (tree.parent) {
    up_.emplace(waves_.context, waves_.label, Parcel::Ends{kUpTag, {}, {*tree.parent}},
                summarize_(from_children_));
  } else {
    down_.emplace(waves_.context, waves_.label, Parcel::Ends{kDownTag, {}, tree.children},
                  summarize_(from_children_));
  }
}

}  // namespace gridcast::engine
