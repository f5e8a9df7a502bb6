#include "launch/cluster/channel.hpp"

#include <asio/write.hpp>
#include <cstring>

#include "bootstrap/mailbox.hpp"

namespace gridcast::launch {
namespace {

// On the wire: a challenge, then frames of a length, the length's signature, the message's
// signature and the message. So nobody without the key can make a launcher hold more than a header.
// The first message each way is empty, and only proves the key.
using Length = std::uint32_t;
constexpr std::size_t kSignature = sizeof(config::Digest);
constexpr std::size_t kHeader = sizeof(Length) + 2 * kSignature;

template <class T>
void append(base::Bytes& bytes, const T& value) {
  const auto raw = std::as_bytes(std::span(&value, 1));
  bytes.insert(bytes.end(), raw.begin(), raw.end());
}

}  // namespace

// Another version's messages might decode, and mean something else. So it counts as another key.
LauncherChannel::LauncherChannel(asio::ip::tcp::socket socket, const config::Key& key)
    : socket_(std::move(socket)),
      key_(key.subkey("version", std::as_bytes(std::span(bootstrap::Mailbox::kLauncherVersion)))),
      length_key_(key_.subkey("sizes")) {}

void LauncherChannel::accept(Receiver receiver, Source source) {
  receiver_ = std::move(receiver);
  source_ = std::move(source);
  greet();
}

void LauncherChannel::call(const asio::ip::tcp::endpoint& peer, Receiver receiver, Source source) {
  caller_ = true;
  socket_.async_connect(peer, [self = shared_from_this(), receiver = std::move(receiver),
                               source = std::move(source)](asio::error_code error) {
    self->found_nobody_ = error == asio::error::connection_refused;
    error ? self->close() : self->accept(receiver, source);
  });
}

void LauncherChannel::greet() {
  asio::error_code ignored;
  socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
  base::Bytes challenge;
  append(challenge, mine_);
  write(std::move(challenge));
  read();
}

void LauncherChannel::read() {
  constexpr std::size_t kLongestRead = 1 << 14;
  arriving_.resize(proven() ? kLongestRead : kHeader);
  socket_.async_read_some(asio::buffer(arriving_), [this, self = shared_from_this()](
                                                       asio::error_code error, std::size_t size) {
    if (error) return close();
    if (proven()) silent_ticks_ = 0;
    unread_.insert(unread_.end(), arriving_.begin(), arriving_.begin() + static_cast<long>(size));
    if (!theirs_ && unread_.size() >= sizeof(config::Digest)) {
      std::memcpy(theirs_.emplace().data(), unread_.data(), sizeof(config::Digest));
      unread_.erase(unread_.begin(), unread_.begin() + sizeof(config::Digest));
    }
    while (open() && take_message()) {
    }
    wake();
    read();
  });
}

bool LauncherChannel::take_message() {
  if (unread_.size() < kHeader) return false;
  Length length = 0;
  std::memcpy(&length, unread_.data(), sizeof(length));
  const auto header = std::span(unread_).first(kHeader);
  if (!length_key_.signed_it(context(false, header.first(sizeof(Length))),
                             header.subspan(sizeof(Length), kSignature))) {
    close();
    return false;
  }
  if (unread_.size() < kHeader + length) return false;
  const auto message = std::span(unread_).subspan(kHeader, length);
  if (!key_.signed_it(context(false, message), header.last(kSignature))) {
    close();
    return false;
  }
  if (received_++ > 0) receiver_(message);
  unread_.erase(unread_.begin(), unread_.begin() + kHeader + length);
  return true;
}

base::Bytes LauncherChannel::context(bool outgoing, std::span<const std::byte> message) const {
  base::Bytes bytes;
  append(bytes, "gridcast launchers");
  append(bytes, outgoing == caller_);
  append(bytes, outgoing ? mine_ : theirs_.value_or(mine_));
  append(bytes, outgoing ? theirs_.value_or(mine_) : mine_);
  append(bytes, outgoing ? sent_ : received_);
  bytes.insert(bytes.end(), message.begin(), message.end());
  return bytes;
}

void LauncherChannel::wake() {
  if (closed_ || !theirs_ || !leaving_.empty()) return;
  // The caller signs first, so that a stranger who calls gets nothing to test guesses on.
  if (sent_ == 0 && (caller_ || proven())) return send({});
  if (!proven()) return;
  if (const std::optional<base::Bytes> message = source_()) return send(*message);
  asio::error_code ignored;
  if (finishing_) socket_.shutdown(asio::socket_base::shutdown_send, ignored);
}

void LauncherChannel::send(const base::Bytes& message) {
  base::Bytes frame;
  append(frame, static_cast<Length>(message.size()));
  append(frame, length_key_.sign(context(true, frame)));
  append(frame, key_.sign(context(true, message)));
  frame.insert(frame.end(), message.begin(), message.end());
  ++sent_;
  write(std::move(frame));
}

void LauncherChannel::write(base::Bytes bytes) {
  leaving_ = std::move(bytes);
  // After an error, the reader closes the channel, once it has all that came before.
  asio::async_write(socket_, asio::buffer(leaving_),
                    [self = shared_from_this()](asio::error_code error, std::size_t) {
                      if (error) return;
                      self->leaving_.clear();
                      self->wake();
                    });
}

void LauncherChannel::finish() {
  finishing_ = true;
  wake();
}

void LauncherChannel::close() {
  closed_ = true;
  asio::error_code ignored;
  socket_.close(ignored);
}

}  // namespace gridcast::launch
