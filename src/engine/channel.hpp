// A stream of bytes from one node to another, each of which arrives once and in order. Collectives
// and messages share it. Its two ends know a label, a window and a route, and no plan.
//
//   data, data_awaited   from the writer, as far as its credit reaches
//   credit               from the reader, for bytes that it has used
//   resend               from the reader, for bytes that can no longer come
//
// A writer keeps what it has sent until it is credited, which is one window at most, and sends it
// again when its reader says so:
//
//   A link lost a packet. The packet's header arrives in its place (see fabric::LinkSession). The
//   reader answers with `resend`, and the writer sends that one packet again.
//
//   A node that had not begun the call had no room for a packet. It keeps the header, likewise.
//
//   A coded packet did not give the bytes that its checksum stands for. It counts as lost. Whatever
//   is asked for in these three ways goes raw.
//
//   A packet that is lost in any of them takes the rest of its bundle with it (see bundle.hpp). The
//   reader drops those, and the writer sends them again unasked.
//
//   A new map dropped all packets. Every reader says `resend`, and every writer waits for that
//   and goes on from there.
//
// A packet is coded as the port takes it, and decoded as it arrives. All else here counts plain
// bytes.
//
// A packet may overtake others, after a loss or where a flow is split among several paths. The
// reader then keeps it, within the same window, until its turn comes.
//
// A reader asks only for bytes that can no longer come, so only one copy of a packet is ever on its
// way. Once a reader has all its bytes no copy of them is left on any link, to meet a later plan's.
//
// tests/model/stream.pml checks the protocol, but for bundles.
#pragma once

#include <map>

#include "base/fifo.hpp"
#include "engine/memory.hpp"
#include "engine/opcodes.hpp"
#include "plan/program.hpp"

namespace gridcast::engine {

struct NodeContext;

// What an end's owner knows of it. The ends hold none of this, so that they stay small.
struct ChannelSetting {
  NodeContext& context;
  const fabric::Label& label;
  const plan::ChannelEnd& end;
};

// Less than a batch is ever read and not yet credited, so the writer's allowance leaves it the
// whole window that the verifier assumed.
inline std::size_t credit_batch(const plan::ChannelEnd& end) { return (end.window + 1) / 2; }
inline std::size_t allowance(const plan::ChannelEnd& end) { return end.window + credit_batch(end); }

struct KeptPacket {
  struct Follower {
    std::uint32_t send_channel = 0;
    std::uint32_t amount = 0;  // As in its label.
  };

  Payload payload;  // Only its size counts if the bytes are in a call's output.
  std::size_t position = 0;
  std::optional<std::size_t> output_offset;
  bool awaited = false;              // The writer wants to hear when it has been read.
  bool goes_raw = false;             // Its reader may have failed to decode it.
  std::optional<Follower> follower;  // The next in the bundle in which it has last been sent.

  fabric::Label label(const ChannelSetting& channel, bool is_coded = false) const {
    const Opcode raw = awaited ? Opcode::data_awaited : Opcode::data;
    const Opcode coded = awaited ? Opcode::coded_awaited : Opcode::coded;
    return labelled(channel.label, is_coded ? coded : raw, channel.end.tag, position);
  }
};

class ChannelWriter {
 public:
  std::size_t sent() const { return sent_; }
  std::size_t credited() const { return credited_; }
  // Whether the stream may grow to this length.
  bool has_room(const plan::ChannelEnd& end, std::size_t length) const {
    return length - credited_ <= allowance(end);
  }
  // The owner keeps it, and queues it for the port unless the writer awaits `resend`.
  KeptPacket next_packet(Payload payload, bool awaited) {
    const std::size_t position = std::exchange(sent_, sent_ + payload.size);
    return {.payload = std::move(payload), .position = position, .awaited = awaited};
  }
  base::Fifo<KeptPacket>& kept() { return kept_; }
  KeptPacket& kept_at(std::size_t position);  // One that has not been credited.
  bool awaits_resend() const { return awaits_resend_; }
  // As the port takes it.
  void count(NodeContext& context, const KeptPacket& packet);

  // Returns whether it made sense.
  bool on_credit(const fabric::Label& credit);
  // Calls again(packet, is_alone) for each that must go again. One that is alone holds up the rest.
  template <class Again>
  void on_resend(const fabric::Label& resend, Again again) {
    const std::size_t position =
        credited_ + (resend.amount - static_cast<std::uint32_t>(credited_));
    const bool lost_all = std::exchange(awaits_resend_, false);
    for (KeptPacket& kept : kept_) {
      if (lost_all ? kept.position >= position : kept.position == position) again(kept, !lost_all);
    }
  }
  void on_new_map() { awaits_resend_ = true; }
  // As good as new, but it keeps its memory.
  void rewind();

 private:
  base::Fifo<KeptPacket> kept_;  // Up to `sent_`. Those that are wholly credited are dropped.
  std::size_t sent_ = 0;
  std::size_t credited_ = 0;
  std::size_t left_port_ = 0;  // The furthest position that has ever gone out.
  bool awaits_resend_ = false;
};

class ChannelReader {
 public:
  static constexpr std::size_t kEndless = SIZE_MAX;

  explicit ChannelReader(std::size_t total = 0) : total_(total) {}
  std::size_t total() const { return total_; }  // That the stream will ever carry.
  void lengthen(std::size_t bytes) { total_ += bytes; }
  // The first credit then goes as soon as anything has been read.
  void credit_first_byte() { awaited_ = 1; }

  enum class Arrival : std::uint8_t { is_lost, changes_nothing, can_be_read };
  Arrival on_data(const ChannelSetting& channel, const fabric::Label& label, Payload payload);
  bool is_next(const fabric::Label& data) const {
    return data.amount == static_cast<std::uint32_t>(received_);
  }
  std::size_t readable() const { return received_ - read_; }
  // The rest of the next packet, but at most so many bytes.
  Payload read(std::size_t most = SIZE_MAX);
  // After reading. If the writer is this very node, it returns the credit instead of sending it.
  std::optional<fabric::Label> return_credit(const ChannelSetting& channel,
                                             std::size_t packet_bytes);

  void on_new_map(const ChannelSetting& channel);
  // As good as new, but it keeps its memory and its total.
  void rewind();

 private:
  struct Arrived {
    Payload payload;
    bool awaited = false;
  };

  void append(Arrived&& packet);
  void send_credit(const ChannelSetting& channel, Duration patience);

  base::Fifo<Payload> waiting_;
  std::size_t total_;
  std::size_t received_ = 0;
  std::size_t read_ = 0;
  std::size_t credited_ = 0;
  std::size_t awaited_ = 0;  // The writer wants to hear when this much has been read.
  std::unique_ptr<std::map<std::size_t, Arrived>> ahead_;  // Of their turn, by position. Or null.
};

}  // namespace gridcast::engine
