// A link between two processes of one machine. The socket carries nothing: its end shows a death.
//
// One thread copies into the ring, and one out of it. Where nodes have cores to spare, bulk packets
// go faster by side streams, which then join it as they do a link over TCP.
#include <sys/socket.h>

#include <deque>

#include "transport/shm_ring.hpp"
#include "transport/side_streams.hpp"

namespace gridcast::transport {
namespace {

using fabric::Packet;

class MemoryConnection final : public Connection {
 public:
  MemoryConnection(PeerSocket line, os::Poller& poller, std::optional<bool> ring_has_turns)
      : line_(std::move(line)),
        reader_(line_.own),
        writer_(std::move(line_.neighbours)),
        end_watch_(poller, line_.socket, EPOLLIN),
        timer_watch_(poller, line_.own.timer, os::Poller::Watch::kEachSignal),
        wake_fd_watch_(poller, line_.own.wake_fd, os::Poller::Watch::kEachSignal) {
    if (ring_has_turns) side_streams_ = std::make_unique<SideStreams>(*ring_has_turns);
  }

  void send(const fabric::Packet& packet, Time needed_by, bool corrupt) override {
    if (side_streams_ && packet.is_bulk && side_streams_->send(packet, corrupt)) return;
    const std::uint32_t place = side_streams_ ? side_streams_->place_on_first_stream() : 0;
    needed_by_ = std::min(needed_by_, needed_by);
    if (backlog_.empty() && writer_.write(packet, corrupt, place)) return;
    backlog_.push_back({packet, place, corrupt});
    backlog_.back().packet.payload = packet.payload.owned();
    backlog_bytes_ += fabric::wire_size(packet);
  }

  bool receive(std::vector<fabric::Packet>& packets) override {
    if (!reader_.read(packets, side_streams_.get()) || backlog_bytes_ > kMaxBacklogBytes)
      return false;
    has_ended_ = has_ended_ || end_watch_.take_fired();
    if (has_ended_) end_watch_.change(0);
    return side_streams_ ? side_streams_->receive(has_ended_, packets) : !has_ended_;
  }

  bool expects_answer() override { return reader_.has_frames(); }

  void set_polled(bool is_polled) override {
    is_polled_ = is_polled;
    if (is_polled) reader_.rest_until(Time());
  }

  Time settle(Time until) override {
    if (!backlog_.empty()) until = std::min(until, write_backlog());
    if (needed_by_ != kNever) writer_.wake_reader_by(std::exchange(needed_by_, kNever));
    if (side_streams_) until = std::min(until, side_streams_->next_look());
    return is_polled_ || reader_.rest_until(until) ? until : Time();
  }

  bool has_backlog() const override { return !backlog_.empty(); }
  std::size_t backlog_bytes() const override {
    return backlog_bytes_ + (side_streams_ ? side_streams_->waiting_bytes() : 0);
  }

  std::size_t unacknowledged_bytes() const override {
    return side_streams_ ? side_streams_->unacknowledged_bytes() : 0;
  }
  std::size_t bytes_arriving() const override {
    return side_streams_ ? side_streams_->bytes_arriving() : 0;
  }
  std::optional<Delivery> delivery() const override {
    if (!side_streams_ || side_streams_->outgoing().empty()) return std::nullopt;
    Delivery all;
    side_streams_->add_deliveries_to(all);
    return all;
  }
  Stall sample_stall(Time now) override {
    return side_streams_ ? side_streams_->sample_stall(now) : Stall();
  }
  bool can_use_side_streams() const override { return side_streams_ != nullptr; }
  void add(AnySideStream&& stream) override {
    if (side_streams_)
      std::visit([this](auto& either) { side_streams_->add(std::move(either)); }, stream);
  }

  void finish() override {
    if (backlog_.empty()) ::shutdown(line_.socket.get(), SHUT_WR);
  }

  void leave_last_word(const fabric::Packet& packet) override {
    backlog_.clear();
    writer_.write(packet, false, side_streams_ ? side_streams_->place_on_first_stream() : 0,
                  /*is_last_word=*/true);
  }

  void list_working_set(base::WorkingSet& set) const override {
    set.add(*this);
    set.add_methods(*this, 6);
    reader_.list_working_set(set);
    writer_.list_working_set(set);
  }

 private:
  // The reader does not say when it has made room, so this returns when to try again: ever more
  // rarely while the reader is paused.
  Time write_backlog() {
    constexpr Duration kSoonest = std::chrono::microseconds(50);
    constexpr Duration kLatest = std::chrono::milliseconds(10);
    retry_after_ = std::clamp(2 * retry_after_, kSoonest, kLatest);
    while (!backlog_.empty() && writer_.write(backlog_.front().packet, backlog_.front().corrupt,
                                              backlog_.front().place)) {
      backlog_bytes_ -= fabric::wire_size(backlog_.front().packet);
      backlog_.pop_front();
      retry_after_ = kSoonest;
    }
    needed_by_ = Time();
    return backlog_.empty() ? kNever : os::clock_now() + retry_after_;
  }

  PeerSocket line_;
  ShmRingReader reader_;
  ShmRingWriter writer_;
  os::Poller::Watch end_watch_;
  os::Poller::Watch timer_watch_;
  os::Poller::Watch wake_fd_watch_;
  Time needed_by_ = kNever;
  std::deque<PlacedPacket> backlog_;
  std::size_t backlog_bytes_ = 0;
  Duration retry_after_{};
  std::unique_ptr<SideStreams> side_streams_;
  bool has_ended_ = false;
  bool is_polled_ = false;
};

}  // namespace

std::unique_ptr<Connection> make_memory_connection(PeerSocket line, os::Poller& poller,
                                                   std::optional<bool> first_stream_has_turns) {
  return std::make_unique<MemoryConnection>(std::move(line), poller, first_stream_has_turns);
}

}  // namespace gridcast::transport
