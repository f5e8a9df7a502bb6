// Further TCP streams of one link, each of which carries long packets one way, between a link
// thread at either end (link_threads.hpp).
//
// The kernel holds a socket's lock while it copies. So threads that share a socket take turns, even
// if one sends and the other receives, and only more sockets put more cores to work. A stream's
// threads make its system calls and its tags. Its frames are those of frame_stream.hpp, with keys
// of its own. The only other message is one byte from the reader, once its thread runs.
//
// The link's first stream stays with the thread that drives the node. Each frame's `place` lets the
// reader put the packets of all streams back in the order in which they were sent:
//
//   on the first stream   how many frames have gone by side streams before it
//   on a side stream      how many have gone by any stream
//
// Invariants:
//
// 1. The node gets a link's packets in order, with none left out, as if there were one stream.
// 2. A side stream that fails or hangs up breaks the whole connection, unless it never got ready.
// 3. One that stands still shows in sample_stall(), at one end at least.
#pragma once

#include <atomic>
#include <deque>

#include "transport/connection.hpp"
#include "transport/frame_stream.hpp"
#include "transport/link_threads.hpp"
#include "transport/stall_clocks.hpp"

namespace gridcast::transport {

// What both ends have. Its public calls are for the thread that drives the node.
class SideStream : public LinkThread::Client {
 public:
  // For any thread. The stream closes when the last copy of the result goes.
  template <class Stream>
  static std::shared_ptr<Stream> open(PeerSocket line, LinkThread& thread) {
    const auto stream = std::make_shared<Stream>(std::move(line), thread);
    thread.add(stream);
    return {stream.get(), [stream](Stream* /*same*/) { stream->close(); }};
  }

  SideStream(PeerSocket line, LinkThread& thread) : line_(std::move(line)), thread_(thread) {}

  bool has_failed() const { return state_ == State::failed; }
  fabric::ThreadNumber thread() const { return thread_.number(); }
  std::size_t load() const { return thread_.tasks_left(); }

 protected:
  enum class State : std::uint8_t { starting, ready, ended, failed };

  void close() const;

  const PeerSocket line_;
  LinkThread& thread_;
  std::atomic<State> state_ = State::starting;
};

class OutgoingStream final : public SideStream,
                             public std::enable_shared_from_this<OutgoingStream> {
 public:
  using SideStream::SideStream;

  bool is_ready() const { return state_ == State::ready; }
  void send(PlacedPacket packet);
  std::size_t waiting_bytes() const { return waiting_bytes_; }  // That the kernel has not taken.
  const os::Descriptor& socket() const { return line_.socket; }
  Duration sample_stall(Time now) {
    return stall_clock_.sample(now, tcp_delivery(line_.socket).value_or(Delivery()));
  }

 private:
  pollfd awaited() const override;
  bool serve() override;
  void copy_borrowed_bytes() override;
  bool is_within_frame() const { return !start_.empty() || rest_.size > 0; }
  void write();
  void fail();

  WritersStallClock stall_clock_;
  std::atomic<std::size_t> waiting_bytes_ = 0;
  // The rest are the link thread's.
  alignas(base::kCacheLine) FrameWriter writer_{line_.outgoing_key};
  base::Bytes frame_;
  std::span<std::byte> start_;  // These two are what is left of a frame.
  fabric::Payload rest_;
  std::deque<PlacedPacket> backlog_;
};

class IncomingStream final : public SideStream {
 public:
  using SideStream::SideStream;

  // Moves what has come to packets(). Returns false if no more will.
  bool collect();
  std::deque<PlacedPacket>& packets() { return packets_; }
  // What has come of the frame at this place, if the stream is in the middle of it.
  std::size_t bytes_arriving(std::uint32_t place) const;
  std::uint64_t progress() const { return arriving_; }  // It changes as bytes are read.
  bool has_unread_bytes() const;

 private:
  pollfd awaited() const override;
  bool serve() override;
  State read();

  std::deque<PlacedPacket> packets_;
  std::atomic<bool> has_news_ = false;
  std::mutex mutex_;
  std::vector<PlacedPacket> queue_;  // Under the mutex.
  // The place above, and the bytes below.
  alignas(base::kCacheLine) std::atomic<std::uint64_t> arriving_ = 0;
  FrameReader reader_{line_.incoming_key, thread()};  // These two are the link thread's.
  std::vector<PlacedPacket> arrived_;
};

// One connection's side streams, and the order of all its frames.
class SideStreams {
 public:
  // With `first_has_turns`, the first stream carries the bulk packets that no thread has time for.
  explicit SideStreams(bool first_has_turns) : first_has_turns_(first_has_turns) {}

  void add(std::shared_ptr<OutgoingStream> stream);
  void add(std::shared_ptr<IncomingStream> stream) { incoming_.push_back(std::move(stream)); }

  Stall sample_stall(Time now);

  // Outward.

  // False if it is left to the first stream.
  bool send(const fabric::Packet& packet, bool corrupt);
  // For each frame of the first stream, in order.
  std::uint32_t place_on_first_stream();
  const std::vector<std::shared_ptr<OutgoingStream>>& outgoing() const { return outgoing_; }
  std::size_t waiting_bytes() const;
  std::size_t unacknowledged_bytes() const;
  void add_deliveries_to(Delivery& all) const;

  // Inward. These two add to `packets` all whose turn has come.

  void take_from_first_stream(PlacedPacket packet, std::vector<fabric::Packet>& packets);
  // False if the connection is broken, or if it has ended and no packet can still come.
  bool receive(bool first_has_ended, std::vector<fabric::Packet>& packets);
  std::size_t bytes_arriving() const;
  // Whether a packet of the first stream waits for one of another.
  bool holds_any_back() const { return !early_.empty(); }
  // When to call receive() again, if nothing comes.
  Time next_look() const { return give_up_at_; }

 private:
  OutgoingStream* stream_for(const fabric::Packet& packet);
  void skip_to_least_loaded();
  void release(std::vector<fabric::Packet>& packets);

  struct Counts {
    std::uint32_t all = 0;
    std::uint32_t aside = 0;
  };

  std::vector<std::shared_ptr<OutgoingStream>> outgoing_;
  bool first_has_turns_;
  std::uint32_t call_ = 0;  // The sequence number for which turns are being counted.
  std::size_t turn_ = 0;
  std::size_t bytes_of_turn_ = 0;
  Counts sent_;

  std::vector<std::shared_ptr<IncomingStream>> incoming_;
  std::deque<PlacedPacket> early_;  // Of the first stream.
  Counts released_;
  ReadersStallClock stall_clock_;
  Time give_up_at_ = kNever;
};

}  // namespace gridcast::transport
