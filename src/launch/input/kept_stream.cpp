#include "launch/input/kept_stream.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <vector>

#include "os/blocked_signals.hpp"

namespace gridcast::launch {

KeptStream::Pipe::Pipe() {
  std::array<int, 2> ends{};
  os::checked(::pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe");
  out = os::Descriptor(ends[0]);
  in = os::Descriptor(ends[1]);
}

KeptStream::KeptStream(bool is_socket)
    : is_socket_(is_socket),
      alarm_(os::checked(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  look_ahead();
  const os::BlockedSignals blocked;  // The thread inherits this, for SIGPIPE too.
  thread_ = std::thread([this] { serve(); });
}

KeptStream::~KeptStream() {
  {
    const std::scoped_lock lock(mutex_);
    stops_ = true;
  }
  wake();
  thread_.join();
}

KeptStream::Progress KeptStream::progress() {
  const std::scoped_lock lock(mutex_);
  if (progress_.head.size() < kHeadBytes && !ahead_.empty()) look_ahead();
  const std::size_t length = std::clamp(offered_, taken_, taken_ + ahead_.size());
  progress_.offered = {};
  if (progress_.was_read && !is_comparing_ && !progress_.differs)
    progress_.offered = {length, checksum_up_to(length), progress_.has_ended && ahead_.empty()};
  return progress_;
}

// If that is not all that has been taken, the stream must be whole.
std::uint64_t KeptStream::checksum_up_to(std::size_t place) const {
  if (place < taken_) return base::checksum(std::string_view(kept_).substr(0, place));
  base::RunningChecksum sum = of_taken_;
  sum.add(std::as_bytes(std::span(ahead_)).first(place - taken_));
  return sum.value();
}

void KeptStream::compare() {
  const std::size_t seen = taken_ + ahead_.size();
  if (expected_.is_all && seen > expected_.length) progress_.differs = true;
  if (!is_comparing_ || (seen < expected_.length && !progress_.has_ended)) return;
  is_comparing_ = false;
  if (seen < expected_.length || checksum_up_to(expected_.length) != expected_.checksum)
    progress_.differs = true;
}

os::Descriptor KeptStream::open_afresh(const InputPrefix& expected) {
  const std::scoped_lock lock(mutex_);
  look_ahead();
  if (!is_whole_) return {};
  expected_ = expected;
  is_comparing_ = expected.length != 0;
  compare();
  Pipe pipe;
  // With room for one page, it can be written only when it is empty. So poll() tells when that is.
  os::checked(::fcntl(pipe.in.get(), F_SETPIPE_SZ, 1), "cannot size a pipe");
  ::fcntl(pipe.in.get(), F_SETFL, O_NONBLOCK);
  readers_.push_back({std::move(pipe.in)});
  wake();
  return std::move(pipe.out);
}

void KeptStream::drain() {
  const std::scoped_lock lock(mutex_);
  drains_ = true;
  wake();
}

void KeptStream::end_if_idle() {
  const std::scoped_lock lock(mutex_);
  if (progress_.head.empty() && !std::exchange(progress_.has_ended, true)) wake();
}

void KeptStream::wake() const { ::eventfd_write(alarm_.get(), 1); }

// It never waits.
std::string KeptStream::fetch(std::size_t most, bool takes) {
  std::string bytes(most, '\0');
  ssize_t size = 0;
  if (is_socket_) {
    size = ::recv(STDIN_FILENO, bytes.data(), most, MSG_DONTWAIT | (takes ? 0 : MSG_PEEK));
  } else {
    const int into = passage_.in.get();
    size = takes ? ::splice(STDIN_FILENO, nullptr, into, nullptr, most, SPLICE_F_NONBLOCK)
                 : ::tee(STDIN_FILENO, into, most, SPLICE_F_NONBLOCK);
    if (size > 0) size = ::read(passage_.out.get(), bytes.data(), size);
  }
  const bool fails = size < 0 && errno != EAGAIN && errno != EINTR && errno != ENOMEM;
  if (size == 0 || (fails && progress_.head.empty())) progress_.has_ended = true;
  if (fails && !progress_.head.empty()) progress_.has_failed = true;
  bytes.resize(std::max<ssize_t>(size, 0));
  return bytes;
}

void KeptStream::look_ahead() {
  if (progress_.has_ended || progress_.has_failed) return;
  std::string next = fetch(1 << 16, false);
  // Another process has then read from the same pipe.
  if (!next.starts_with(ahead_)) is_whole_ = false;
  ahead_ = std::move(next);
  if (taken_ < kHeadBytes)
    progress_.head = progress_.head.substr(0, taken_) + ahead_.substr(0, kHeadBytes - taken_);
}

void KeptStream::take_up_to(std::size_t place) {
  if (place <= taken_) return;
  const std::size_t size = place - std::exchange(taken_, place);
  const std::string bytes = fetch(size, true);
  of_taken_.add(std::as_bytes(std::span(bytes)));
  const bool is_as_seen = bytes.size() == size && ahead_.starts_with(bytes);
  ahead_.erase(0, is_as_seen ? size : std::string::npos);
  // The newest reader is the one that counts, and must not be left behind.
  const bool is_needed = !readers_.empty() && readers_.back().sent < taken_;
  is_whole_ = is_whole_ && is_as_seen && (taken_ <= kMostKept || is_needed);
  if (is_whole_) {
    kept_ += bytes;
  } else {
    std::string().swap(kept_);
  }
}

void KeptStream::follow_readers() {
  for (auto reader = readers_.begin(); reader != readers_.end();) {
    pollfd end{.fd = reader->pipe.get()};
    const bool has_gone = ::poll(&end, 1, 0) > 0;
    ::ioctl(reader->pipe.get(), FIONREAD, &reader->unread);
    const std::size_t place = reader->sent - reader->unread;
    progress_.was_read = progress_.was_read || place > 0;
    take_up_to(place);
    reader = has_gone ? readers_.erase(reader) : std::next(reader);
  }
}

void KeptStream::feed_readers() {
  readers_.remove_if([&](const Reader& it) { return progress_.has_ended && it.sent >= taken_; });
  for (Reader& reader : readers_) {
    const bool is_behind = reader.sent < taken_;
    std::string_view next = is_behind ? kept_ : ahead_;
    next.remove_prefix(std::min(next.size(), reader.sent - (is_behind ? 0 : taken_)));
    if (reader.unread > 0 || next.empty()) continue;
    reader.unread = static_cast<int>(::write(reader.pipe.get(), next.data(), next.size()));
    reader.sent += std::max(reader.unread, 0);
    offered_ = std::max(offered_, reader.sent);
  }
}

void KeptStream::serve() {
  for (std::unique_lock lock(mutex_);;) {
    follow_readers();
    if (stops_) return;
    const bool drains = drains_ && readers_.empty();
    if (ahead_.empty()) look_ahead();
    compare();
    const bool holds_back = is_comparing_ && expected_.length <= kMostKept;
    if (drains || holds_back) take_up_to(taken_ + ahead_.size());
    if (!holds_back && !progress_.differs) feed_readers();

    std::vector<pollfd> awaited = {{.fd = alarm_.get(), .events = POLLIN}};
    if (ahead_.empty() && !progress_.has_ended && !progress_.has_failed)
      awaited.push_back({.fd = STDIN_FILENO, .events = POLLIN});
    for (const Reader& reader : readers_) {
      awaited.push_back({.fd = reader.pipe.get()});
      if (reader.unread != 0) awaited.back().events = POLLOUT;
    }
    lock.unlock();
    ::poll(awaited.data(), awaited.size(), -1);
    eventfd_t ignored = 0;
    ::eventfd_read(alarm_.get(), &ignored);
    lock.lock();
  }
}

}  // namespace gridcast::launch
