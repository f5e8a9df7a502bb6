// The rule against link conflicts: two ports may share a link only if, under any timing, one's
// packets have left it before the other's can reach it.
//
// Packets are known to have left once their reader has read them. So whenever a link changes hands
// in the one run, that read must happen before every send of the next port.
#pragma once

#include "verifier/causality.hpp"
#include "verifier/network.hpp"

namespace gridcast::verifier {

class LinkTurns {
 public:
  explicit LinkTurns(const ProcessNetwork& network);

  void follows(EventId before, EventId after) {
    if (watching_) causality_.add({before, after});
  }
  void sent(ChannelId channel, EventId event);
  void drained(ChannelId channel, EventId event) { channels_[channel].drained_by = event; }
  void check() const;

 private:
  struct User {
    std::vector<Hop> shared;
    bool has_turn = false;  // On all its shared links.
    std::optional<EventId> drained_by;
  };
  struct SharedLink {
    NodeId sender{};
    std::vector<ChannelId> users;                         // In this turn.
    std::vector<std::pair<ChannelId, EventId>> departed;  // In the turn before.
  };
  struct Handover {
    Hop hop;
    ChannelId from = 0;
    ChannelId to = 0;
  };

  void take_turn(const Hop& hop, ChannelId channel, EventId event);

  const ProcessNetwork& network_;
  bool watching_ = false;  // Some link is shared, and no conflict has been seen yet.
  std::vector<User> channels_;
  std::map<std::size_t, SharedLink> links_;
  Causality causality_;
  std::vector<Causality::Edge> claims_;
  std::vector<Handover> handovers_;  // One for each claim.
  std::optional<Handover> collision_;
};

}  // namespace gridcast::verifier
