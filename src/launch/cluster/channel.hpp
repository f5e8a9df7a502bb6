// A connection between two launchers. Each message is signed with the job's key, over both sides'
// fresh challenges and its own number, so none can be forged, replayed or dropped unseen.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include "config/addresses.hpp"
#include "config/key.hpp"
#include "launch/host/connection.hpp"

namespace gridcast::launch {

class LauncherChannel final : public PeerConnection,
                              public std::enable_shared_from_this<LauncherChannel> {
 public:
  using Receiver = std::function<void(std::span<const std::byte> message)>;
  // Asked whenever the connection can take another message.
  using Source = std::function<std::optional<base::Bytes>()>;

  LauncherChannel(asio::ip::tcp::socket socket, const config::Key& key);

  void accept(Receiver receiver, Source source);
  void call(const asio::ip::tcp::endpoint& peer, Receiver receiver, Source source);

  void wake() override;
  void finish() override;
  void close() override;
  bool open() const override { return !closed_; }
  bool proven() const override { return received_ > 0; }
  bool greeted() const override { return theirs_.has_value(); }
  bool found_nobody() const override { return found_nobody_; }
  // A call that waits for a name server is not silent yet.
  int tick() override { return caller_ || source_ ? ++silent_ticks_ : 0; }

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
