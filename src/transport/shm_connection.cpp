// A link between two processes of one machine. The socket carries nothing: its end shows a death.
#include <sys/socket.h>

#include <deque>

#include "transport/shm_ring.hpp"

namespace gridcast::transport {
namespace {

using fabric::Packet;

class MemoryConnection final : public Connection {
 public:
  MemoryConnection(PeerSocket line, os::Poller& poller)
      : line_(std::move(line)),
        reader_(line_.own),
        writer_(std::move(line_.neighbours)),
        end_watch_(poller, line_.socket, EPOLLIN),
        timer_watch_(poller, line_.own.timer, os::Poller::Watch::kEachSignal),
        wake_fd_watch_(poller, line_.own.wake_fd, os::Poller::Watch::kEachSignal) {}

  void send(const fabric::Packet& packet, Time needed_by, bool corrupt) override {
    needed_by_ = std::min(needed_by_, needed_by);
    if (backlog_.empty() && writer_.write(packet, corrupt)) return;
    backlog_.push_back({packet, corrupt});
    backlog_.back().packet.payload = packet.payload.owned();
    backlog_bytes_ += fabric::wire_size(packet);
  }

  bool receive(std::vector<fabric::Packet>& packets) override {
    return reader_.read(packets) && !end_watch_.take_fired() && backlog_bytes_ <= kMaxBacklogBytes;
  }

  Time settle(Time until) override {
    if (!backlog_.empty()) until = std::min(until, write_backlog());
    if (needed_by_ != kNever) writer_.wake_reader_by(std::exchange(needed_by_, kNever));
    return reader_.rest_until(until) ? until : Time();
  }

  bool has_backlog() const override { return !backlog_.empty(); }
  std::size_t backlog_bytes() const override { return backlog_bytes_; }

  void finish() override {
    if (backlog_.empty()) ::shutdown(line_.socket.get(), SHUT_WR);
  }

  void leave_last_word(const fabric::Packet& packet) override {
    backlog_.clear();
    writer_.write(packet, false, true);
  }

  void list_working_set(base::WorkingSet& set) const override {
    set.add(*this);
    set.add_methods(*this, 6);
    reader_.list_working_set(set);
    writer_.list_working_set(set);
  }

 private:
  struct Waiting {
    fabric::Packet packet;
    bool corrupt = false;
  };

  // The reader does not say when it has made room, so this returns when to try again: ever more
  // rarely while the reader is paused.
  Time write_backlog() {
    constexpr Duration kSoonest = std::chrono::microseconds(50);
    constexpr Duration kLatest = std::chrono::milliseconds(10);
    retry_after_ = std::clamp(2 * retry_after_, kSoonest, kLatest);
    while (!backlog_.empty() && writer_.write(backlog_.front().packet, backlog_.front().corrupt)) {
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
  std::deque<Waiting> backlog_;
  std::size_t backlog_bytes_ = 0;
  Duration retry_after_{};
};

}  // namespace

std::unique_ptr<Connection> make_memory_connection(PeerSocket line, os::Poller& poller) {
  return std::make_unique<MemoryConnection>(std::move(line), poller);
}

}  // namespace gridcast::transport
