// A line to one neighbour that has proved itself. It carries packets in order until it breaks.
#pragma once

#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "base/working_set.hpp"
#include "fabric/packet.hpp"
#include "os/poller.hpp"
#include "transport/frame_cipher.hpp"
#include "transport/shared_window.hpp"

namespace gridcast::transport {

// The files through which one direction of a link crosses shared memory. The receiver makes them.
struct ShmRingFiles {
  os::Descriptor memory;
  os::Descriptor timer;
  os::Descriptor wake_fd;

  static bool are_allowed();  // By `ulimit -f`.
  static ShmRingFiles make();
};

// What a handshake leaves, for the progress thread to make a Connection of.
struct PeerSocket {
  os::Descriptor socket;
  std::uint64_t other_machine = 0;  // The neighbour's machine_identity(), or 0 if it is this one.
  ShmRingFiles own;                 // These two are empty for TCP.
  ShmRingFiles neighbours;
  FrameKey outgoing_key;  // These two are for TCP alone.
  FrameKey incoming_key;

  // Of the times in its frames. See FrameHeader.
  Time origin() const { return other_machine == 0 ? Time() : os::clock_now(); }
};

struct PlacedPacket {
  fabric::Packet packet;
  std::uint32_t place = 0;  // See side_streams.hpp.
  bool corrupt = false;     // See Connection::send().
};

class LinkThreads;
class OutgoingStream;
class IncomingStream;
using AnySideStream =
    std::variant<std::shared_ptr<OutgoingStream>, std::shared_ptr<IncomingStream>>;

// What a network has done with the bytes that one connection gave it, since the connection opened.
struct Delivery {
  std::uint64_t acknowledged_bytes = 0;  // Counted as Connection::unacknowledged_bytes() counts.
  std::uint64_t retransmissions = 0;     // Segments or datagrams that were sent again.
  std::uint64_t timeouts = 0;            // Times that only a timer found a loss.
  // Of the last time that the network was the limit, or the highest since.
  std::uint64_t bytes_per_second = 0;
  bool receiver_is_full = false;  // Then the neighbour holds bytes up, and not the network.
  bool awaits_network = false;    // Some bytes are unacknowledged, though the neighbour has room.
};
std::optional<Delivery> tcp_delivery(const os::Descriptor& socket);
std::size_t bytes_in_kernel(const os::Descriptor& socket);  // Sent, and not yet acknowledged.

// For how long any one of a connection's streams has stood still. See stall_clocks.hpp.
struct Stall {
  Duration outward{};
  Duration inward{};
};

class Connection {
 public:
  virtual ~Connection() = default;

  // Never blocks. With `corrupt`, a bit is flipped on the way.
  virtual void send(const fabric::Packet& packet, Time needed_by, bool corrupt) = 0;
  // Adds what has come. False once the line is closed, or has carried something unsound.
  virtual bool receive(std::vector<fabric::Packet>& packets) = 0;
  // True a few times after a short write, until anything comes. The next receive() then reads
  // without the poller's word, which would take a microsecond longer.
  virtual bool expects_answer() { return false; }
  // While this is set, the thread asks expects_answer() again and again, and needs no wake-up. It
  // calls settle() once it has cleared it.
  virtual void set_polled(bool /*is_polled*/) {}
  // Passes on what send() has held back, before the thread sleeps `until`. Returns when the thread
  // must wake, which may be sooner.
  virtual Time settle(Time until) = 0;
  // Whether it is holding packets back, for want of room at the other end.
  virtual bool has_backlog() const = 0;
  virtual std::size_t backlog_bytes() const = 0;  // On all its streams.
  // What it has been sent, and the neighbour's kernel has not yet acknowledged.
  virtual std::size_t unacknowledged_bytes() const { return 0; }
  // What has come of a packet that is not yet whole.
  virtual std::size_t bytes_arriving() const { return 0; }
  // Nothing if no network is involved. It is asked up to 50 times a second.
  virtual std::optional<Delivery> delivery() const { return std::nullopt; }
  // To be called every few tenths of a second, or more often.
  virtual Stall sample_stall(Time /*now*/) { return {}; }
  // Tells the neighbour that no more will come, if all has been sent. It then closes its end.
  virtual void finish() = 0;
  // Until then each frame has segments of its own, so short ones pass a path that loses long ones.
  virtual void keep_frames_apart(Time /*until*/) {}
  // Before it is destroyed, so that the news of that does not wait behind bytes which are stuck.
  virtual void abandon() {}
  // Gives up the backlog, and leaves this packet without a payload in its place, if that can be
  // done.
  virtual void leave_last_word(const fabric::Packet& /*packet*/) {}
  // See side_streams.hpp.
  virtual bool can_use_side_streams() const { return false; }
  virtual void add(AnySideStream&& /*stream*/) {}
  virtual void list_working_set(base::WorkingSet& set) const { set.add(*this); }
};

// A line that holds back more than this is broken, whatever the credits say.
inline constexpr std::size_t kMaxBacklogBytes = std::size_t{1} << 30;

std::unique_ptr<Connection> make_tcp_connection(PeerSocket line, os::Poller& poller,
                                                std::unique_ptr<WindowShare> window = nullptr,
                                                bool first_stream_has_turns = false);
// Without `first_stream_has_turns`, it takes no side streams.
std::unique_ptr<Connection> make_memory_connection(PeerSocket line, os::Poller& poller,
                                                   std::optional<bool> first_stream_has_turns = {});

}  // namespace gridcast::transport
