// The envelopes between this node and one other, for all their ranks and communicators. Each way is
// a channel with no end (channel.hpp), whose packets hold all the envelopes that waited for them.
//
// Its reader takes every envelope at once, so no rank that is late can hold it up. Ranks' own
// credit bounds what waits here, and what waits for them.
#pragma once

#include <deque>

#include "engine/channel.hpp"
#include "engine/mail_turns.hpp"

namespace gridcast::engine {

class MailStream final : public MailTask {
 public:
  // Bodies have another check, so a relay that is full of them still lets envelopes in.
  static constexpr fabric::Label kLabel{.owner = kMailOwner, .check = 1};

  MailStream(NodeContext& context, NodeId peer, Route route);

  void post(Envelope&& envelope) { unsent_.push_back(std::move(envelope)); }
  void on_packet(fabric::Packet&& packet);
  // Those of the next packet that has come in its turn. Empty if there is none.
  std::vector<Envelope> take();
  void move_to(Route route);

  bool has_unsent() const { return !unsent_.empty() || !lost_.empty(); }
  Awaits run() override;
  Direction first_hop() const override { return end_.route.front(); }

 private:
  ChannelSetting channel() const { return {context_, kLabel, end_}; }
  void on_resend(const fabric::Label& label);
  KeptPacket pack();

  NodeContext& context_;
  plan::ChannelEnd end_;
  ChannelWriter writer_;
  ChannelReader reader_{ChannelReader::kEndless};
  std::deque<Envelope> unsent_;
  base::Fifo<KeptPacket> lost_;  // They go first.
  std::uint64_t packets_ = 0;
};

// Whether the node may send mail yet. If not, it has asked for the decision that shares the grid.
bool may_send_mail(NodeContext& context);

}  // namespace gridcast::engine
