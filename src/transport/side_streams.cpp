#include "transport/side_streams.hpp"

#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <ranges>

namespace gridcast::transport {
namespace {

using fabric::Packet;

// So much goes to one stream before the next has its turn, which is worth a wake-up.
constexpr std::size_t kTurnBytes = 48 << 10;
// After one stream has ended, the others have so long to bring what was sent before.
constexpr Duration kLongestGap = std::chrono::seconds(1);

}  // namespace

// Its thread then finds the socket hung up.
void SideStream::close() const { ::shutdown(line_.socket.get(), SHUT_RDWR); }

void OutgoingStream::send(PlacedPacket packet) {
  waiting_bytes_ +=
      sizeof(FramePrefix) + route_bytes(packet.packet).size() + packet.packet.payload.size;
  thread_.post([this, alive = shared_from_this(), packet = std::move(packet)]() mutable {
    backlog_.push_back(std::move(packet));
    write();
    if (is_within_frame()) thread_.note_borrowed_bytes();
  });
}

pollfd OutgoingStream::awaited() const {
  const int events = state_ == State::starting ? POLLIN : is_within_frame() ? POLLOUT : 0;
  return {.fd = line_.socket.get(), .events = static_cast<short>(events)};
}

bool OutgoingStream::serve() {
  if (std::byte word{}; state_ == State::starting) {
    state_ = ::recv(line_.socket.get(), &word, 1, MSG_DONTWAIT) == 1 ? State::ready : State::ended;
    return is_ready();
  }
  // Between frames, only a hang-up is awaited. The kernel may have dropped bytes with it.
  is_within_frame() ? write() : fail();
  return is_ready();
}

void OutgoingStream::fail() {
  state_ = State::failed;
  thread_.wake_driver();
}

void OutgoingStream::copy_borrowed_bytes() {
  rest_ = rest_.owned();
  for (PlacedPacket& next : backlog_) next.packet.payload = next.packet.payload.owned();
}

// As much as the socket takes. Its own count then shows those bytes, and so this one must not.
void OutgoingStream::write() {
  while (is_ready() && (is_within_frame() || !backlog_.empty())) {
    if (!is_within_frame()) {
      const PlacedPacket& next = backlog_.front();
      frame_.clear();
      rest_ = writer_.append(next.packet, line_.origin(), frame_, next.place);
      if (next.corrupt) frame_.back() ^= std::byte{1};
      start_ = frame_;
      backlog_.pop_front();
    }
    std::array parts = {iovec{start_.data(), start_.size()},
                        iovec{const_cast<std::byte*>(rest_.bytes().data()), rest_.size}};
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    const ssize_t count = ::sendmsg(line_.socket.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count < 0 && errno == EAGAIN) return;
    if (count < 0) {
      fail();
      break;
    }
    const std::size_t of_rest = count - std::min<std::size_t>(count, start_.size());
    start_ = start_.subspan(count - of_rest);
    rest_ = rest_.slice(of_rest, rest_.size - of_rest);
    waiting_bytes_ -= count;
  }
  start_ = {};
  rest_ = {};
  backlog_.clear();
}

pollfd IncomingStream::awaited() const {
  return {.fd = line_.socket.get(),
          .events = static_cast<short>(state_ == State::starting ? POLLOUT : POLLIN)};
}

bool IncomingStream::serve() {
  State state = State::ready;
  if (const std::byte word{1}; state_ != State::starting) {
    state = read();
  } else if (::send(line_.socket.get(), &word, 1, MSG_DONTWAIT | MSG_NOSIGNAL) != 1) {
    state = State::ended;
  }
  if (state != state_) state_ = state;
  if (state != State::ready) thread_.wake_driver();
  return state == State::ready;
}

SideStream::State IncomingStream::read() {
  const std::span<std::byte> space = reader_.space();
  const ssize_t count = ::recv(line_.socket.get(), space.data(), space.size(), MSG_DONTWAIT);
  if (count <= 0) return count < 0 && errno == EAGAIN ? State::ready : State::ended;
  reader_.filled(count);
  const Time arrival = line_.origin();
  while (auto packet = reader_.next(arrival))
    arrived_.push_back({std::move(*packet), reader_.place()});
  arriving_ = std::uint64_t{reader_.place()} << 32U | reader_.begun();
  if (!arrived_.empty()) {
    reader_.space();  // It lets go of their bytes, so a sum may be made in place.
    {
      const std::lock_guard lock(mutex_);
      std::ranges::move(arrived_, std::back_inserter(queue_));
    }
    arrived_.clear();
    if (!has_news_.exchange(true)) thread_.wake_driver();
  }
  return reader_.broken() ? State::failed : State::ready;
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

bool IncomingStream::has_unread_bytes() const {
  int bytes = 0;
  ::ioctl(line_.socket.get(), FIONREAD, &bytes);
  return bytes > 0;
}

// Bytes that wait for a starved thread of this node are no fault of their stream.
Stall SideStreams::sample_stall(Time now) {
  Duration outward{};
  for (const auto& stream : outgoing_) outward = std::max(outward, stream->sample_stall(now));
  std::uint64_t progress = released_.all;
  for (const auto& stream : incoming_) progress += stream->progress();
  const bool waits =
      !early_.empty() && std::ranges::none_of(incoming_, &IncomingStream::has_unread_bytes);
  return {outward, stall_clock_.sample(now, waits ? early_.size() : 0, progress)};
}

void SideStreams::add(std::shared_ptr<OutgoingStream> stream) {
  outgoing_.push_back(std::move(stream));
  std::ranges::sort(outgoing_, {}, &SideStream::thread);
}

bool SideStreams::send(const Packet& packet, bool corrupt) {
  OutgoingStream* const stream = stream_for(packet);
  if (stream == nullptr) return false;
  stream->send({packet, sent_.all++, corrupt});
  ++sent_.aside;
  return true;
}

// Bytes stay with the thread that has them. Others are dealt in turn, afresh in each call. Nodes
// that do alike then deal alike, so the bytes that are later added up often come to the same
// thread.
OutgoingStream* SideStreams::stream_for(const Packet& packet) {
  if (outgoing_.empty()) return nullptr;
  for (const auto& stream : outgoing_) {
    if (stream->thread() == packet.payload.thread() && stream->is_ready()) return stream.get();
  }
  if (std::exchange(call_, packet.label.sequence) != call_) turn_ = bytes_of_turn_ = 0;
  if (bytes_of_turn_ == 0) skip_to_least_loaded();
  OutgoingStream& stream = *outgoing_[turn_ % outgoing_.size()];
  // Bytes that the driving thread has in its cache leave it only for a thread that is idle.
  if (first_has_turns_ && stream.load() > (packet.payload.block ? 0 : 1)) return nullptr;
  bytes_of_turn_ += packet.payload.size;
  if (bytes_of_turn_ >= kTurnBytes) ++turn_, bytes_of_turn_ = 0;
  return stream.is_ready() ? &stream : nullptr;
}

// Threads differ in speed, by what shares their cores and caches. Packets are taken in order, so
// the slowest would set the pace for all.
void SideStreams::skip_to_least_loaded() {
  const auto load = [this](std::size_t turn) { return outgoing_[turn % outgoing_.size()]->load(); };
  turn_ = std::ranges::min(std::views::iota(turn_, turn_ + outgoing_.size()), {}, load);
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

// In this order, so that bytes are counted twice at worst, and never missed.
std::size_t SideStreams::unacknowledged_bytes() const {
  std::size_t bytes = waiting_bytes();
  for (const auto& stream : outgoing_) bytes += bytes_in_kernel(stream->socket());
  return bytes;
}

void SideStreams::add_deliveries_to(Delivery& all) const {
  for (const auto& stream : outgoing_) {
    const std::optional<Delivery> more = tcp_delivery(stream->socket());
    if (!more) continue;
    all.acknowledged_bytes += more->acknowledged_bytes;
    all.retransmissions += more->retransmissions;
    all.timeouts += more->timeouts;
    all.bytes_per_second = std::max(all.bytes_per_second, more->bytes_per_second);
    all.receiver_is_full = all.receiver_is_full || more->receiver_is_full;
  }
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

// A hello that waits behind a starved link thread, at either end, still shows that the neighbour
// lives. So each counts as a byte, but only so many: the stream may have gone silent instead.
std::size_t SideStreams::bytes_arriving() const {
  constexpr std::size_t kMostHellos = 100;
  const auto is_hello = [](const auto& held) { return held.packet.kind == fabric::Kind::hello; };
  std::size_t bytes = std::min<std::size_t>(std::ranges::count_if(early_, is_hello), kMostHellos);
  for (const auto& stream : incoming_) bytes += stream->bytes_arriving(released_.all);
  return bytes;
}

}  // namespace gridcast::transport
