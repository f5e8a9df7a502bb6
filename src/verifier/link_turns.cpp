#include "verifier/link_turns.hpp"

#include <algorithm>
#include <ranges>

namespace gridcast::verifier {
namespace {

auto hops_of(const ProcessNetwork::Channel& channel) {
  return channel.ways | std::views::transform(&ProcessNetwork::Way::hops) | std::views::join;
}

}  // namespace

LinkTurns::LinkTurns(const ProcessNetwork& network)
    : network_(network), channels_(network.channels().size()) {
  std::vector<std::optional<NodeId>> senders(network.shape().size() * kDirections.size());
  for (const ProcessNetwork::Channel& channel : network.channels()) {
    for (const Hop& hop : hops_of(channel)) {
      if (senders[hop.link()].value_or(hop.sender) != hop.sender) links_[hop.link()];
      senders[hop.link()] = hop.sender;
    }
  }
  for (ChannelId id = 0; id < channels_.size(); ++id) {
    for (const Hop& hop : hops_of(network.channels()[id])) {
      if (links_.contains(hop.link())) channels_[id].shared.push_back(hop);
    }
  }
  watching_ = !links_.empty();
}

void LinkTurns::sent(ChannelId channel, EventId event) {
  User& user = channels_[channel];
  if (watching_ && !user.has_turn) {
    for (const Hop& hop : user.shared) take_turn(hop, channel, event);
    user.has_turn = true;
  }
  user.drained_by.reset();
}

// A channel's later sends in the same turn follow its first, so only the first makes claims.
void LinkTurns::take_turn(const Hop& hop, ChannelId channel, EventId event) {
  SharedLink& link = links_[hop.link()];
  if (link.sender != hop.sender) {
    link.sender = hop.sender;
    link.departed.clear();
    for (const ChannelId earlier : std::exchange(link.users, {})) {
      User& user = channels_[earlier];
      user.has_turn = false;
      if (user.drained_by) {
        link.departed.emplace_back(earlier, *user.drained_by);
      } else {
        collision_ = {hop, earlier, channel};
        watching_ = false;
      }
    }
  }
  if (std::ranges::count(link.users, channel) > 0) return;
  link.users.push_back(channel);
  for (const auto& [earlier, drained_by] : link.departed) {
    claims_.push_back({drained_by, event});
    handovers_.push_back({hop, earlier, channel});
  }
}

void LinkTurns::check() const {
  std::optional<Handover> conflict = collision_;
  if (!conflict) {
    const auto unproved = causality_.unproved(claims_);
    if (!unproved) return;
    conflict = handovers_[*unproved];
  }
  reject(Flaw::link_conflict, "{} can reach the link {} of {} before {} has left it",
         network_.describe_channel(conflict->to), name(conflict->hop.direction),
         network_.shape().describe(conflict->hop.tail), network_.describe_channel(conflict->from));
}

}  // namespace gridcast::verifier
