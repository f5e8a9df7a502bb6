#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <deque>

#include "base/codec.hpp"
#include "transport/connection.hpp"
#include "transport/frame_stream.hpp"
#include "transport/side_streams.hpp"

namespace gridcast::transport {
namespace {

using fabric::Packet;
using fabric::Payload;

class TcpConnection final : public Connection {
 public:
  TcpConnection(PeerSocket line, os::Poller& poller, std::unique_ptr<WindowShare> window,
                bool first_stream_has_turns)
      : line_(std::move(line)),
        window_(std::move(window)),
        watch_(poller, line_.socket, EPOLLIN),
        writer_(line_.outgoing_key),
        reader_(line_.incoming_key),
        side_streams_(first_stream_has_turns) {}

  // No credit bounds padding, and it takes memory only once it has been encrypted. So it becomes a
  // frame when the socket has room, and what follows it waits too.
  void send(const fabric::Packet& packet, Time /*needed_by*/, bool corrupt) override {
    if (packet.is_bulk && can_use_side_streams() && side_streams_.send(packet, corrupt)) return;
    const std::uint32_t place = side_streams_.place_on_first_stream();
    const bool must_wait = packet.kind == fabric::Kind::padding && !backlog_.empty();
    if (!must_wait && unframed_.empty()) return send_frame(packet, place, corrupt);
    unframed_.push_back({packet, place, corrupt});
    unframed_.back().packet.payload = packet.payload.owned();
    backlog_bytes_ += fabric::wire_size(packet);
    broken_ = broken_ || backlog_bytes_ > kMaxBacklogBytes;
  }

  bool receive(std::vector<fabric::Packet>& packets) override {
    const bool is_expected = std::exchange(reads_unasked_, false) || is_unwatched_;
    const bool is_sound = watch_.take_fired() || is_expected ? read(packets) : !broken_;
    return side_streams_.receive(has_ended_, packets) && is_sound;
  }

  bool expects_answer() override {
    reads_unasked_ = early_reads_left_ > 0;
    if (reads_unasked_) --early_reads_left_;
    return reads_unasked_;
  }

  Time settle(Time until) override {
    write_gathered();
    if (window_ && window_->is_active()) {
      window_->measured(bytes_in_kernel(line_.socket), os::clock_now());
      write_backlog();
    }
    const bool polls = held_by_window_ && window_->is_active();
    if (polls) until = std::min(until, window_->next_look(round_trip_, os::clock_now()));
    is_unwatched_ = can_wait_for(until);
    watch_.change((has_ended_ || is_unwatched_ ? 0U : EPOLLIN) |
                  (backlog_.empty() || polls ? 0U : EPOLLOUT));
    return std::min(until, side_streams_.next_look());
  }

  bool has_backlog() const override { return !backlog_.empty(); }
  std::size_t backlog_bytes() const override {
    return backlog_bytes_ + side_streams_.waiting_bytes();
  }

  std::size_t unacknowledged_bytes() const override {
    return gathered_.size() + backlog_bytes_ + bytes_in_kernel(line_.socket) +
           side_streams_.unacknowledged_bytes();
  }

  // Most of them wait in the socket, since they are not worth a wake-up.
  std::size_t bytes_arriving() const override {
    const std::size_t aside = side_streams_.bytes_arriving();
    if (aside > 0 || side_streams_.holds_any_back() || reader_.missing() == 0) return aside;
    int unread = 0;
    ::ioctl(line_.socket.get(), SIOCINQ, &unread);
    return reader_.begun() + std::min<std::size_t>(unread, reader_.missing());
  }

  std::optional<Delivery> delivery() const override {
    std::optional<Delivery> all = tcp_delivery(line_.socket);
    if (all) side_streams_.add_deliveries_to(*all);
    return all;
  }

  Stall sample_stall(Time now) override {
    if (apart_until_ && now >= *apart_until_) apart_until_.reset();
    Stall stall = side_streams_.sample_stall(now);
    const Duration own = stall_clock_.sample(now, tcp_delivery(line_.socket).value_or(Delivery()));
    stall.outward = std::max(stall.outward, own);
    return stall;
  }

  void finish() override {
    if (backlog_.empty()) ::shutdown(line_.socket.get(), SHUT_WR);
  }

  void keep_frames_apart(Time until) override { apart_until_ = until; }

  void abandon() override {
    const linger at_once{.l_onoff = 1, .l_linger = 0};
    ::setsockopt(line_.socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof(at_once));
  }

  // Links that share a path have its window to keep to, and between them keep many cores busy.
  bool can_use_side_streams() const override { return !window_ || !window_->is_shared(); }

  void add(AnySideStream&& stream) override {
    std::visit([this](auto& either) { side_streams_.add(std::move(either)); }, stream);
  }

 private:
  static constexpr std::size_t kMostParts = 32;
  static constexpr std::size_t kMostGathered = 60 << 10;
  // On a faster path a window fills only because acknowledgements are polled for, not with a queue.
  static constexpr Duration kFastRoundTrip = std::chrono::microseconds(200);

  // An emulated link's bytes come early. While it still carries a packet that has been read, what
  // follows is not worth a wake-up of its own, if the node soon wakes anyway.
  bool can_wait_for(Time wake_up) const {
    constexpr Duration kLongestWait = std::chrono::milliseconds(20);
    if (carries_data_until_ == Time()) return false;
    const Time now = os::clock_now();
    return now < carries_data_until_ && wake_up <= std::min(now + kLongestWait, next_is_due_);
  }

  void note_arrival(const Packet& packet) {
    if (packet.kind < fabric::Kind::data) return;
    const bool is_early = packet.route.empty() && packet.tail > packet.head;
    carries_data_until_ = is_early ? packet.tail : Time();
    next_is_due_ = packet.tail + (packet.tail - packet.head);
  }

  bool read(std::vector<Packet>& packets) {
    constexpr int kMostReads = 64;
    // Bytes that wait for more than these would be out of the cache when their turn came.
    constexpr std::size_t kMostBulkBytes = 256 << 10;
    write_backlog();
    std::size_t total = 0;
    std::size_t bulk = 0;
    for (int reads = 0; reads < kMostReads && bulk < kMostBulkBytes; ++reads) {
      const std::span<std::byte> space = reader_.space();
      const ssize_t count = ::recv(line_.socket.get(), space.data(), space.size(), MSG_DONTWAIT);
      if (count < 0 && (errno != EAGAIN || broken_)) return false;
      has_ended_ = count == 0;
      if (count <= 0) break;
      early_reads_left_ = 0;
      reader_.filled(count);
      total += count;
      const Time arrival = line_.origin();
      while (auto packet = reader_.next(arrival)) {
        note_arrival(*packet);
        if (packet->is_bulk) bulk += packet->payload.size;
        side_streams_.take_from_first_stream({std::move(*packet), reader_.place()}, packets);
      }
      if (reader_.broken()) return false;
      if (static_cast<std::size_t>(count) < space.size()) break;
    }
    if (bulk > 0) reader_.space();  // It lets go of their bytes, so a sum may be made in place.
    sleep_through(reader_.missing());
    if (window_ && total >= WindowShare::kShortWrite) acknowledge_at_once();
    return true;
  }

  // Short packets gather, to share one system call. A long payload goes at once, from where it is.
  void send_frame(const Packet& packet, std::uint32_t place, bool corrupt) {
    const fabric::Payload rest = writer_.append(packet, line_.origin(), gathered_, place);
    if (corrupt) gathered_.back() ^= std::byte{1};
    if (packet.payload.size < FrameWriter::kLongPayload && gathered_.size() < kMostGathered &&
        !apart_until_)
      return;
    std::array parts = {fabric::Payload::view(gathered_), rest};
    write_or_keep(parts);
  }

  void write_gathered() {
    constexpr int kEarlyReads = 8;  // About as long as a write takes.
    if (gathered_.empty()) return;
    early_reads_left_ = kEarlyReads;
    std::array parts = {fabric::Payload::view(gathered_)};
    write_or_keep(parts);
  }

  // TCP would wait 40 ms to acknowledge a lone segment, which takes up the sender's shared window.
  void acknowledge_at_once() {
    const int on = 1;
    ::setsockopt(line_.socket.get(), IPPROTO_TCP, TCP_QUICKACK, &on, sizeof(on));
  }

  Duration estimated_round_trip() const {
    tcp_info info{};
    socklen_t size = sizeof(info);
    const bool is_tcp = ::getsockopt(line_.socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0;
    return is_tcp ? std::chrono::microseconds(info.tcpi_rtt) : kFastRoundTrip;
  }

  // Shortens a message to what the shared window allows.
  void fit_to_window(msghdr& message, std::size_t wanted) {
    std::size_t allowed = window_->allowance(wanted, os::clock_now());
    if (allowed < wanted && (allowed > 0 || !held_by_window_)) round_trip_ = estimated_round_trip();
    held_by_window_ = allowed < wanted && round_trip_ >= kFastRoundTrip;
    if (!held_by_window_) return;
    for (iovec& part : std::span(message.msg_iov, std::exchange(message.msg_iovlen, 0))) {
      if (allowed == 0) break;
      part.iov_len = std::min(part.iov_len, allowed);
      allowed -= part.iov_len;
      ++message.msg_iovlen;
    }
  }

  // A long frame comes in many segments, and only its last is worth a wake-up. But a sender that
  // shares a window may have stopped in the middle, until that much is acknowledged.
  void sleep_through(std::size_t bytes) {
    const bool is_awaited = bytes > WindowShare::kShortWrite && window_ && window_->is_shared();
    const int mark = static_cast<int>(
        std::clamp<std::size_t>(bytes, 1, is_awaited ? WindowShare::kShortWrite : 1 << 16));
    if (std::exchange(low_water_mark_, mark) == mark) return;
    ::setsockopt(line_.socket.get(), SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof(mark));
  }

  // Writes as much as the socket takes, and leaves in each part what is still to go.
  template <class Parts>
  std::size_t write(Parts& parts) {
    std::array<iovec, kMostParts> vectors;
    msghdr message{.msg_iov = vectors.data(), .msg_iovlen = std::min(parts.size(), kMostParts)};
    std::size_t wanted = 0;
    for (std::size_t at = 0; at < message.msg_iovlen; ++at) {
      vectors[at] = {const_cast<std::byte*>(parts[at].bytes().data()), parts[at].size};
      wanted += parts[at].size;
    }
    if (window_) fit_to_window(message, wanted);
    if (message.msg_iovlen == 0) return 0;
    const int flags = MSG_DONTWAIT | MSG_NOSIGNAL | (apart_until_ ? MSG_EOR : 0);
    const ssize_t count = message.msg_iovlen == 1 ? ::send(line_.socket.get(), vectors[0].iov_base,
                                                           vectors[0].iov_len, flags)
                                                  : ::sendmsg(line_.socket.get(), &message, flags);
    if (count < 0) {
      broken_ = broken_ || errno != EAGAIN;
      return 0;
    }
    if (window_) window_->wrote(count, os::clock_now());
    for (std::size_t left = count, at = 0; left > 0; ++at) {
      const std::size_t gone = std::min(left, parts[at].size);
      parts[at] = parts[at].slice(gone, parts[at].size - gone);
      left -= gone;
    }
    return count;
  }

  void write_or_keep(std::span<fabric::Payload> parts) {
    if (backlog_.empty()) write(parts);
    for (const fabric::Payload& rest : parts) {
      if (rest.size > 0) backlog_.push_back(rest.owned());
      backlog_bytes_ += rest.size;
    }
    gathered_.clear();
    broken_ = broken_ || backlog_bytes_ > kMaxBacklogBytes;
  }

  void write_backlog() {
    if (!backlog_.empty()) backlog_bytes_ -= write(backlog_);
    while (!backlog_.empty() && backlog_.front().size == 0) backlog_.pop_front();
    if (unframed_.empty()) return;
    for (; backlog_.empty() && !unframed_.empty(); unframed_.pop_front()) {
      backlog_bytes_ -= fabric::wire_size(unframed_.front().packet);
      send_frame(unframed_.front().packet, unframed_.front().place, unframed_.front().corrupt);
    }
    write_gathered();
  }

  PeerSocket line_;
  std::unique_ptr<WindowShare> window_;  // Only if the neighbour is on another machine.
  bool held_by_window_ = false;          // Then room in the socket is no reason to wake.
  Duration round_trip_{};                // As of when it was last held.
  os::Poller::Watch watch_;
  FrameWriter writer_;
  FrameReader reader_;
  base::Bytes gathered_;
  std::deque<fabric::Payload> backlog_;
  std::deque<PlacedPacket> unframed_;  // Behind the backlog, and so empty if that is.
  std::size_t backlog_bytes_ = 0;      // Of both.
  int low_water_mark_ = 1;
  int early_reads_left_ = 0;
  bool reads_unasked_ = false;
  bool is_unwatched_ = false;  // For reading, which is then tried at every wake-up.
  Time carries_data_until_;
  Time next_is_due_;  // If a packet of the same size follows that one.
  bool broken_ = false;
  bool has_ended_ = false;  // The neighbour has closed this stream.
  std::optional<Time> apart_until_;
  WritersStallClock stall_clock_;
  SideStreams side_streams_;
};

}  // namespace

std::size_t bytes_in_kernel(const os::Descriptor& socket) {
  int bytes = 0;
  ::ioctl(socket.get(), SIOCOUTQ, &bytes);
  return bytes;
}

std::unique_ptr<Connection> make_tcp_connection(PeerSocket line, os::Poller& poller,
                                                std::unique_ptr<WindowShare> window,
                                                bool first_stream_has_turns) {
  return std::make_unique<TcpConnection>(std::move(line), poller, std::move(window),
                                         first_stream_has_turns);
}

}  // namespace gridcast::transport
