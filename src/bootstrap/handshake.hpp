// How every connection begins. Both ends send a fresh nonce. The caller sends one message and the
// callee one answer, each signed with the job's key together with both nonces and the signer's
// role, so that none can be replayed or reflected. Nothing is decoded before its signature is good.
//
// That proves who is at the far end, but not that nobody sits in between. So a link goes on with
// keys that are made from the job's key and both nonces, one for each direction. Each nonce is the
// public half of a one-time key, and what those share goes into the link's keys too. So the job's
// key does not open a recording.
#pragma once

// Asio 1.22 uses std::exchange without including it.
#include <utility>
// clang-format off
#include <asio/awaitable.hpp>
// clang-format on
#include <asio/generic/stream_protocol.hpp>
#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <bit>
#include <stdexcept>

#include "bootstrap/admin.hpp"
#include "bootstrap/job_config.hpp"
#include "bootstrap/local_socket.hpp"
#include "bootstrap/run_gate.hpp"
#include "config/one_time_key.hpp"
#include "fabric/packet.hpp"

namespace gridcast::bootstrap {

template <class T = void>
using Coroutine = asio::awaitable<T>;
using Protocol = asio::generic::stream_protocol;
using Socket = Protocol::socket;

struct NeighbourGreeting {
  AgreedSettings terms;
  NodeId from{};
  NodeId to{};
  Direction direction{};  // Of `to`, as `from` sees it.
  std::uint64_t machine = 0;
  Credentials credentials;
  Epoch member_of{};      // See link_claims.hpp.
  std::string host = {};  // Only in a job with standby machines.
  auto fields() {
    return std::tie(terms, from, to, direction, machine, credentials, member_of, host);
  }
};

struct RankGreeting {
  AgreedSettings terms;
  Rank rank = 0;
  std::string
      trouble;  // If the rank knows that it cannot take part, so that the node need not wait.
  config::RunId run = config::RunId::none;  // That it was started with.
  auto fields() { return std::tie(terms, rank, trouble, run); }
};

struct AdminGreeting {
  NodeId to{};
  AdminRequest request;
  Addressee addressee;
  auto fields() { return std::tie(to, request, addressee); }
};

// For a connection that carries nothing, and closes only when one end's process does. A child that
// was made without fork()'s handlers keeps all other sockets open. With `evict-silent` off, nothing
// else would then tell of the death.
struct LifelineGreeting {
  NeighbourGreeting link;
  bool is_callers = false;  // Whose end it tells of.
  std::uint16_t port = 0;   // The caller's. Through a proxy, the callee sees another.
  auto fields() { return std::tie(link, is_callers, port); }
};

// For a further stream from the caller, beside a line that is open (transport/side_streams.hpp).
struct StreamGreeting {
  std::uint64_t line = 0;    // See Handshake::connection_name().
  std::uint32_t number = 0;  // Among the streams of that line.
  auto fields() { return std::tie(line, number); }
};

using Greeting =
    std::variant<NeighbourGreeting, RankGreeting, AdminGreeting, LifelineGreeting, StreamGreeting>;

// The answer to a neighbour or a rank. An AdminGreeting gets an AdminReply.
struct Welcome {
  bool ready = false;   // Otherwise, call again.
  std::string refusal;  // If calling again cannot help, or the call went astray.
  std::uint64_t machine = 0;
  bool astray = false;  // The call reached another job or node, so the next may fare better.
  Credentials credentials = {};
  // Set if another process of the caller's node keeps the link. See link_claims.hpp.
  std::optional<Epoch> left_out_by = {};
  auto fields() { return std::tie(ready, refusal, machine, astray, credentials, left_out_by); }
};

// All that a node sends which has ended, and cannot wait for a paused neighbour's nonce. The
// neighbour's kernel keeps it. To replay it does no harm, since the farewell names the one process
// that it is meant for.
//
// On a path too lossy for a handshake, a node says in the same way that it still runs. To replay
// that can only put its eviction off, by Timers::lost_data() at most.
struct LastWord {
  std::uint32_t side = 0;     // Where the sender is, as the receiver sees it.
  std::uint32_t runs_on = 0;  // If not 0, there is no farewell.
  fabric::Label farewell;
};
Coroutine<> say_last_word(Socket& socket, const config::Key& key, LastWord word);

// The other end does not hold the key, or speaks something else.
struct HandshakeError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Each step throws HandshakeError or std::system_error.
class Handshake {
 public:
  enum class Role : std::uint8_t { caller, callee };

  Handshake(Socket& socket, const config::Key& key, Role role)
      : socket_(socket), key_(key), role_(role) {}

  Coroutine<> trade_nonces();
  // The same, for a callee that may get this instead.
  Coroutine<std::optional<LastWord>> trade_nonces_or_hear_last_word();
  Coroutine<> send(base::Bytes message, bool in_short_segments = false);
  Coroutine<base::Bytes> receive();
  // The caller's whole part.
  Coroutine<base::Bytes> greet(const Greeting& greeting);

  // Secrets for the rest of this connection, once nonces are traded.
  config::Digest outgoing_secret() const { return secret(role_); }
  config::Digest incoming_secret() const { return secret(other_role()); }
  // The same at both ends, and no secret.
  std::uint64_t connection_name() const {
    const config::Digest name = key_.derive("connection name", std::as_bytes(std::span(nonces_)));
    return std::bit_cast<std::array<std::uint64_t, 4>>(name).front();
  }

  template <class T>
  static T understand(const base::Bytes& message) {
    std::optional<T> decoded = base::decode<T>(message);
    if (!decoded) throw HandshakeError("it runs another version of Gridcast");
    return std::move(*decoded);
  }

 private:
  Role other_role() const { return role_ == Role::caller ? Role::callee : Role::caller; }
  config::Digest secret(Role sender) const;
  base::Bytes transcript(Role signer, std::span<const std::byte> message) const;

  Socket& socket_;
  const config::Key& key_;
  Role role_;
  config::OneTimeKey one_time_key_;
  std::array<config::Digest, 2> nonces_{};  // By Role.
};

// For a caller that needs only the answer.
Coroutine<base::Bytes> greet(Socket& socket, const config::Key& key, const Greeting& greeting);

// Closes a socket that takes too long, which fails whatever waits on it.
class SocketTimeout {
 public:
  SocketTimeout(Socket& socket, Duration timeout);
  ~SocketTimeout() { *socket_ = nullptr; }

  bool passed() const { return *socket_ == nullptr; }

 private:
  std::shared_ptr<Socket*> socket_;
  asio::steady_timer timer_;
};

// These throw std::system_error, with connection_refused only if every address refused.
Coroutine<Socket> connect_to(config::HostPort address, Duration timeout);
Coroutine<Socket> connect_to_node_here(std::string name, Search search);

// The process at the other end of a unix socket. Throws HandshakeError if it is another user's.
pid_t local_peer(Socket& socket);

Coroutine<> pause_for(Duration time);

}  // namespace gridcast::bootstrap
