// A connection between two launchers. Each message is signed with the job's key, over both sides'
// fresh challenges and its own number, so none can be forged, replayed or dropped unseen.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <functional>
#include <memory>

#include "base/codec.hpp"
#include "config/addresses.hpp"
#include "config/key.hpp"

namespace gridcast::launch {

// Throws config::PortTaken.
asio::ip::tcp::acceptor listen_for_launchers(asio::io_context& io, const config::HostPort& address);

class LauncherChannel : public std::enable_shared_from_this<LauncherChannel> {
 public:
  using Receiver = std::function<void(std::span<const std::byte> message)>;
  // Asked whenever the connection can take another message.
  using Source = std::function<std::optional<base::Bytes>()>;

  LauncherChannel(asio::ip::tcp::socket socket, const config::Key& key);

  void accept(Receiver receiver, Source source);
  void call(const asio::ip::tcp::endpoint& peer, Receiver receiver, Source source);
  // The source has more.
  void wake();
  // Sends what the source still has, and closes once the other side has done so too.
  void finish();
  void close();

  bool open() const { return !closed_; }
  bool proven() const { return received_ > 0; }
  // Whether the other side sent its challenge, as a launcher does, whatever its key.
  bool greeted() const { return theirs_.has_value(); }
  // Whether the call found nobody listening.
  bool found_nobody() const { return found_nobody_; }
  // Counts a tick, and returns how many have passed since bytes last came.
  int tick() { return ++silent_ticks_; }

 private:
  void greet();
  void read();
  bool take_message();
  void write(base::Bytes bytes);
  void send(const base::Bytes& message);
  base::Bytes context(bool outgoing, std::span<const std::byte> message) const;

  asio::ip::tcp::socket socket_;
  config::Key key_;
  config::Key length_key_;
  Receiver receiver_;
  Source source_;
  config::Digest mine_ = config::random_digest();
  std::optional<config::Digest> theirs_;
  base::Bytes arriving_;
  base::Bytes unread_;
  base::Bytes leaving_;
  std::uint64_t sent_ = 0;
  std::uint64_t received_ = 0;
  int silent_ticks_ = 0;
  bool caller_ = false;
  bool finishing_ = false;
  bool closed_ = false;
  bool found_nobody_ = false;
};

}  // namespace gridcast::launch
