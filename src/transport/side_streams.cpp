#include "transport/side_streams.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "os/library_thread.hpp"
#include "transport/frame_stream.hpp"

namespace gridcast::transport {
namespace {

using fabric::Packet;

// So much goes to one stream before the next has its turn, which is worth a wake-up.
constexpr std::size_t kTurnBytes = 128 << 10;
// After one stream has ended, the others have so long to bring what was sent before.
constexpr Duration kLongestGap = std::chrono::seconds(1);

}  // namespace

SideStream::SideStream(PeerSocket line, os::Poller& poller, std::optional<int> core)
    : line_(std::move(line)), poller_(poller), core_(core) {
  const int socket = line_.socket.get();
  ::fcntl(socket, F_SETFL, ::fcntl(socket, F_GETFL) & ~O_NONBLOCK);
}

void SideStream::stop() {
  ::shutdown(line_.socket.get(), SHUT_RDWR);
  thread_.join();
}

OutgoingStream::OutgoingStream(PeerSocket line, os::Poller& poller, std::optional<int> core)
    : SideStream(std::move(line), poller, core) {
  thread_ = os::start_library_thread("gridcast-send", [this] { keep_sending(); });
}

OutgoingStream::~OutgoingStream() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  news_.notify_one();
  stop();
}

void OutgoingStream::send(PlacedPacket packet) {
  waiting_bytes_ +=
      sizeof(FramePrefix) + route_bytes(packet.packet).size() + packet.packet.payload.size;
  unflushed_.push_back(std::move(packet));
}

void OutgoingStream::flush() {
  if (unflushed_.empty()) return;
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(unflushed_, std::back_inserter(queue_));
    has_queue_ = true;
  }
  unflushed_.clear();
  news_.notify_one();
}

std::vector<PlacedPacket> OutgoingStream::await_packets() {
  await([this] { return has_queue_.load(); },
        [this] {
          std::unique_lock lock(mutex_);
          news_.wait(lock, [this] { return closing_ || !queue_.empty(); });
        });
  const std::lock_guard lock(mutex_);
  has_queue_ = false;
  if (closing_) return {};
  return std::exchange(queue_, {});
}

void OutgoingStream::keep_sending() {
  if (core_) os::go_to_core(*core_);
  std::byte ready{};
  const ssize_t count = TEMP_FAILURE_RETRY(::recv(line_.socket.get(), &ready, 1, 0));
  state_ = count == 1 ? State::ready : State::ended;
  if (count != 1) return;

  FrameWriter writer(line_.outgoing_key);
  base::Bytes gathered;
  for (std::vector<PlacedPacket> batch; !(batch = await_packets()).empty();) {
    for (PlacedPacket& next : batch) {
      const fabric::Payload rest = writer.append(next.packet, origin(), gathered, next.place);
      next.packet.payload = {};
      if (next.corrupt) gathered.back() ^= std::byte{1};
      if (rest.size == 0 && gathered.size() < kTurnBytes && &next != &batch.back()) continue;
      if (!write(gathered, rest.bytes())) {
        state_ = State::failed;
        return poller_.wake();
      }
      gathered.clear();
    }
  }
}

// The socket may be full for seconds. Its own count then shows what it has taken, and so must this.
bool OutgoingStream::write(std::span<const std::byte> start, std::span<const std::byte> rest) {
  while (!start.empty() || !rest.empty()) {
    std::array parts = {iovec{const_cast<std::byte*>(start.data()), start.size()},
                        iovec{const_cast<std::byte*>(rest.data()), rest.size()}};
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    const ssize_t count = ::sendmsg(line_.socket.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) return false;
    if (count < 0) {
      pollfd room{.fd = line_.socket.get(), .events = POLLOUT};
      ::poll(&room, 1, -1);
      continue;
    }
    const std::size_t of_start = std::min<std::size_t>(count, start.size());
    start = start.subspan(of_start);
    rest = rest.subspan(count - of_start);
    waiting_bytes_ -= count;
  }
  return true;
}

IncomingStream::IncomingStream(PeerSocket line, os::Poller& poller, std::optional<int> core)
    : SideStream(std::move(line), poller, core) {
  thread_ = os::start_library_thread("gridcast-read", [this] { keep_receiving(); });
}

void IncomingStream::keep_receiving() {
  if (core_) os::go_to_core(*core_);
  FrameReader reader(line_.incoming_key);
  const std::byte ready{1};
  State state =
      ::send(line_.socket.get(), &ready, 1, MSG_NOSIGNAL) == 1 ? State::ready : State::ended;
  std::vector<PlacedPacket> arrived;
  for (std::span<std::byte> space = reader.space(); state == State::ready;) {
    // Unlike recv(), poll() does not take the socket's lock.
    pollfd readable{.fd = line_.socket.get(), .events = POLLIN};
    ssize_t count = 0;
    await([&] { return ::poll(&readable, 1, 0) > 0; },
          [&] { count = TEMP_FAILURE_RETRY(::recv(readable.fd, space.data(), space.size(), 0)); });
    reader.filled(std::max<ssize_t>(count, 0));
    const Time arrival = origin();
    while (auto packet = reader.next(arrival))
      arrived.push_back({std::move(*packet), reader.place()});
    if (count <= 0) state = State::ended;
    if (reader.broken()) state = State::failed;
    arriving_ = std::uint64_t{reader.place()} << 32U | reader.begun();
    // First, so that the reader has let go of their bytes, and a sum may be made in place.
    space = reader.space();
    if (arrived.empty()) continue;
    {
      const std::lock_guard lock(mutex_);
      std::ranges::move(arrived, std::back_inserter(queue_));
    }
    arrived.clear();
    if (!has_news_.exchange(true)) poller_.wake();
  }
  state_ = state;
  poller_.wake();
}

bool IncomingStream::collect() {
  const bool is_open = state_ < State::ended;
  if (has_news_.load() && has_news_.exchange(false)) {
    const std::lock_guard lock(mutex_);
    std::ranges::move(queue_, std::back_inserter(packets_));
    queue_.clear();
  }
  return is_open;
}

std::size_t IncomingStream::bytes_arriving(std::uint32_t place) const {
  const std::uint64_t arriving = arriving_;
  return arriving >> 32U == place ? static_cast<std::uint32_t>(arriving) : 0;
}

bool SideStreams::send(const Packet& packet, bool corrupt) {
  if (filling_ == nullptr) {
    for (const auto& stream : outgoing_) {
      if (!stream->is_ready()) continue;
      if (filling_ == nullptr || stream->waiting_bytes() < filling_->waiting_bytes())
        filling_ = stream.get();
    }
    if (filling_ == nullptr) return false;
  }
  PlacedPacket placed{packet, sent_.all++, corrupt};
  placed.packet.payload = packet.payload.owned();
  ++sent_.aside;
  filling_->send(std::move(placed));
  filled_ += packet.payload.size;
  if (filled_ >= kTurnBytes) flush();
  return true;
}

// Of streams that are equally idle, each has its turn.
void SideStreams::flush() {
  if (filling_ == nullptr) return;
  std::exchange(filling_, nullptr)->flush();
  filled_ = 0;
  std::ranges::rotate(outgoing_, outgoing_.begin() + 1);
}

std::uint32_t SideStreams::place_on_first_stream() {
  ++sent_.all;
  return sent_.aside;
}

std::size_t SideStreams::waiting_bytes() const {
  std::size_t bytes = 0;
  for (const auto& stream : outgoing_) bytes += stream->waiting_bytes();
  return bytes;
}

void SideStreams::take_from_first_stream(PlacedPacket packet, std::vector<Packet>& packets) {
  if (!early_.empty() || packet.place != released_.aside)
    return early_.push_back(std::move(packet));
  ++released_.all;
  packets.push_back(std::move(packet.packet));
}

void SideStreams::release(std::vector<Packet>& packets) {
  const auto take_if_at = [&](std::deque<PlacedPacket>& waiting, std::uint32_t place) {
    if (waiting.empty() || waiting.front().place != place) return false;
    packets.push_back(std::move(waiting.front().packet));
    waiting.pop_front();
    ++released_.all;
    return true;
  };
  for (std::size_t before = SIZE_MAX; std::exchange(before, packets.size()) != packets.size();) {
    while (take_if_at(early_, released_.aside)) {
    }
    for (const auto& stream : incoming_) {
      while (take_if_at(stream->packets(), released_.all)) ++released_.aside;
    }
  }
}

// A stream may end because its writer's thread could not start, which loses nothing. If it has lost
// a frame, a later one shows the gap, since the first stream carries heartbeats.
bool SideStreams::receive(bool first_has_ended, std::vector<Packet>& packets) {
  const auto has_failed = [](const auto& stream) { return stream->has_failed(); };
  std::size_t open = 0;
  for (const auto& stream : incoming_) open += stream->collect() ? 1 : 0;
  const std::uint32_t before = released_.all;
  release(packets);
  if (std::ranges::any_of(incoming_, has_failed) || std::ranges::any_of(outgoing_, has_failed))
    return false;
  if (early_.empty() || released_.all != before) give_up_at_ = kNever;
  if (early_.empty()) return !first_has_ended;
  if (open == 0 && !incoming_.empty()) return false;
  if (!first_has_ended && open == incoming_.size()) return true;
  const Time now = os::clock_now();
  give_up_at_ = std::min(give_up_at_, now + kLongestGap);
  return now < give_up_at_;
}

std::size_t SideStreams::bytes_arriving() const {
  std::size_t bytes = 0;
  for (const auto& stream : incoming_) bytes += stream->bytes_arriving(released_.all);
  return bytes;
}

}  // namespace gridcast::transport
