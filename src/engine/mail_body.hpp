// One end of a long message: a rank's call that lends its buffer (envelope.hpp).
//
// Between nodes the body has a channel of its own, which is an Execution of one step. So staging,
// coding and link threads serve it as they do a collective, and a rank that is stopped holds up
// only its own messages. Within a node, the receiving end copies it.
#pragma once

#include <functional>

#include "engine/execution.hpp"
#include "engine/mail_turns.hpp"

namespace gridcast::engine {

class MailBody final : public MailTask {
 public:
  static constexpr fabric::Label kLabel{.owner = kMailOwner, .check = 2};

  // The reader's node chooses the tag.
  struct Channel {
    NodeId peer{};
    std::uint32_t tag = 0;
    bool is_written_here = false;

    auto operator<=>(const Channel&) const = default;
  };

  // A receiving end calls `on_filled` once its buffer has all the bytes.
  MailBody(NodeContext& context, Slot slot, CollectiveArgs&& call,
           std::function<void(MailBody&)> on_filled);

  Slot slot() const { return slot_; }
  Sequence number() const { return call_.sequence; }
  const Envelope& envelope() const { return call_.body.value(); }
  bool is_send() const { return envelope().kind == Envelope::Kind::offer; }
  bool is_matched() const { return is_matched_; }
  const std::optional<Channel>& channel() const { return channel_; }

  // One of these two, once. A receive may want fewer bytes than were offered.
  void open_channel(Channel channel, Route route, std::size_t size);
  void copy_from(std::shared_ptr<MailBody> send);
  // These two are for one with a channel.
  void on_packet(fabric::Packet&& packet);
  void move_to(Route route);
  // Nothing touches either buffer afterwards.
  void close();

  Awaits run() override;
  Direction first_hop() const override;

 private:
  struct Copy {
    Buffers from;
    Buffers to;
    base::Fifo<Combined> pieces;  // That are fetched, or being so, and not yet written.
    std::size_t fetched = 0;
    std::size_t written = 0;
  };

  Buffers buffers() const;
  std::shared_ptr<const plan::Program> program(Route route, std::size_t packet_bytes) const;
  Awaits run_copy(Copy& copy);

  NodeContext& context_;
  Slot slot_;
  CollectiveArgs call_;
  std::function<void(MailBody&)> on_filled_;
  std::size_t size_ = envelope().size;
  bool is_matched_ = false;
  std::optional<Channel> channel_;
  std::unique_ptr<Execution> execution_;
  std::shared_ptr<MailBody> local_send_;
  std::unique_ptr<Copy> copy_;
};

}  // namespace gridcast::engine
