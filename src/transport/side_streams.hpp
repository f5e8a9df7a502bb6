// Further TCP streams of one link, each of which carries long packets one way, on a thread of its
// own at either end. journal/decisions/cores-for-links.md has the measurements.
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
// 2. These threads touch only bytes that their packets own, and never a caller's buffer. So nothing
//    waits for them when a call ends, or the node halts.
// 3. A side stream that fails breaks the whole connection, unless it never got ready.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <thread>

#include "os/cores.hpp"
#include "transport/connection.hpp"

namespace gridcast::transport {

struct PlacedPacket {
  fabric::Packet packet;
  std::uint32_t place = 0;
  bool corrupt = false;  // See Connection::send().
};

// What both ends have. All calls but the constructors are for the thread that drives the node.
class SideStream {
 public:
  SideStream(const SideStream&) = delete;
  SideStream& operator=(const SideStream&) = delete;

  bool has_failed() const { return state_ == State::failed; }

 protected:
  enum class State : std::uint8_t { starting, ready, ended, failed };

  SideStream(PeerSocket line, os::Poller& poller, std::optional<int> core);
  ~SideStream() = default;

  // Ends any call in which the thread waits, and then the thread.
  void stop();
  Time origin() const { return line_.origin(); }
  // For the stream's own thread. `sleep` returns once has_come() would hold.
  template <class Condition, class Sleep>
  void await(Condition has_come, Sleep sleep) {
    const bool stayed_awake = core_ && spinner_.spin(kNever, has_come);
    sleep();
    if (core_ && !stayed_awake) os::go_to_core(*core_);
  }

  PeerSocket line_;
  os::Poller& poller_;
  std::optional<int> core_;
  os::Spinner spinner_;
  std::atomic<State> state_ = State::starting;
  std::mutex mutex_;
  std::thread thread_;
};

// The constructors of these two throw std::system_error if there is no thread to be had. A thread
// that is given a core spins briefly before it sleeps, and goes back there when it wakes: the
// kernel tends to wake it beside its waker, where the two would only take turns.
class OutgoingStream final : public SideStream {
 public:
  OutgoingStream(PeerSocket line, os::Poller& poller, std::optional<int> core = {});
  ~OutgoingStream();

  bool is_ready() const { return state_ == State::ready; }
  // The packet must own its bytes. It waits here until flush().
  void send(PlacedPacket packet);
  void flush();
  std::size_t waiting_bytes() const { return waiting_bytes_; }  // That the kernel has not taken.
  const os::Descriptor& socket() const { return line_.socket; }

 private:
  void keep_sending();
  std::vector<PlacedPacket> await_packets();
  bool write(std::span<const std::byte> start, std::span<const std::byte> rest);

  std::vector<PlacedPacket> unflushed_;
  std::atomic<std::size_t> waiting_bytes_ = 0;
  std::atomic<bool> has_queue_ = false;
  std::condition_variable news_;
  std::vector<PlacedPacket> queue_;  // These two are under the mutex.
  bool closing_ = false;
};

class IncomingStream final : public SideStream {
 public:
  IncomingStream(PeerSocket line, os::Poller& poller, std::optional<int> core = {});
  ~IncomingStream() { stop(); }

  // Moves what has come to packets(). Returns false if no more will.
  bool collect();
  std::deque<PlacedPacket>& packets() { return packets_; }
  // What has come of the frame at this place, if the stream is in the middle of it.
  std::size_t bytes_arriving(std::uint32_t place) const;

 private:
  void keep_receiving();

  std::deque<PlacedPacket> packets_;
  std::atomic<bool> has_news_ = false;
  std::vector<PlacedPacket> queue_;          // Under the mutex.
  std::atomic<std::uint64_t> arriving_ = 0;  // The place above, and the bytes below.
};

// One connection's side streams, and the order of all its frames.
class SideStreams {
 public:
  void add(std::shared_ptr<OutgoingStream> stream) { outgoing_.push_back(std::move(stream)); }
  void add(std::shared_ptr<IncomingStream> stream) { incoming_.push_back(std::move(stream)); }

  // Outward.

  // False if no stream is ready.
  bool send(const fabric::Packet& packet, bool corrupt);
  // For each frame of the first stream, in order.
  std::uint32_t place_on_first_stream();
  void flush();
  const std::vector<std::shared_ptr<OutgoingStream>>& outgoing() const { return outgoing_; }
  std::size_t waiting_bytes() const;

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
  void release(std::vector<fabric::Packet>& packets);

  struct Counts {
    std::uint32_t all = 0;
    std::uint32_t aside = 0;
  };

  std::vector<std::shared_ptr<OutgoingStream>> outgoing_;
  OutgoingStream* filling_ = nullptr;
  std::size_t filled_ = 0;
  Counts sent_;

  std::vector<std::shared_ptr<IncomingStream>> incoming_;
  std::deque<PlacedPacket> early_;  // Of the first stream.
  Counts released_;
  Time give_up_at_ = kNever;
};

}  // namespace gridcast::transport
