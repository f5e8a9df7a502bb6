#include "bootstrap/handshake.hpp"

#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/redirect_error.hpp>
#include <asio/this_coro.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/write.hpp>

#include "os/forks.hpp"

namespace gridcast::bootstrap {
namespace {

using asio::use_awaitable;
using base::Bytes;

struct Opening {
  std::array<char, 8> protocol = {'g', 'r', 'i', 'd', 'c', 's', 't', '3'};
  config::Digest nonce{};
};

// In place of the protocol. The nonce is then the signature of the LastWord that follows.
constexpr std::array<char, 8> kLastWordFollows = {'g', 'r', 'i', 'd', 'e', 'n', 'd', '1'};
constexpr std::string_view kLastWords = "last words";
static_assert(std::has_unique_object_representations_v<LastWord>);

struct Seal {
  std::uint32_t size = 0;
  config::Digest signature{};
};

// The most that is read on a stranger's word. A longer message's seal is followed by a signature of
// its size alone. Only answers may be longer.
constexpr std::size_t kMostUnsignedBytes = 8192;

template <class T>
asio::mutable_buffer buffer_of(T& plain) {
  return {&plain, sizeof(plain)};
}

Coroutine<std::error_code> try_connect(Socket& socket, Protocol::endpoint place, Duration timeout) {
  socket = Socket(socket.get_executor(), place.protocol(),
                  os::open_socket(place.protocol().family()).release());
  const SocketTimeout deadline(socket, timeout);
  std::error_code error;
  co_await socket.async_connect(place, asio::redirect_error(use_awaitable, error));
  co_return deadline.passed() ? make_error_code(asio::error::timed_out) : error;
}

Coroutine<std::vector<asio::ip::tcp::endpoint>> resolve(const config::HostPort& address) {
  std::vector<asio::ip::tcp::endpoint> places;
  std::error_code is_name;
  const asio::ip::address numeric = asio::ip::make_address(address.host, is_name);
  if (!is_name) {
    places.emplace_back(numeric, address.port);
    co_return places;
  }
  asio::ip::tcp::resolver resolver(co_await asio::this_coro::executor);
  const std::string port = std::to_string(address.port);
  const auto found = co_await resolver.async_resolve(
      address.host, port, asio::ip::resolver_base::numeric_service, use_awaitable);
  places.assign(found.begin(), found.end());
  // For a name, a node listens on IPv4 alone. Anybody could be at the name's IPv6 addresses.
  const auto is_v6 = [](const asio::ip::tcp::endpoint& place) { return place.address().is_v6(); };
  if (!std::ranges::all_of(places, is_v6)) std::erase_if(places, is_v6);
  co_return places;
}

// A link must be able to reconnect over a path whose MTU is wrong.
Coroutine<> write_in_short_segments(Socket& socket, std::span<const std::byte> bytes) {
  constexpr std::size_t kFitsAnyPath = 500;
  std::error_code is_not_tcp;
  socket.set_option(asio::ip::tcp::no_delay(true), is_not_tcp);
  while (!bytes.empty()) {
    const asio::const_buffer piece(bytes.data(), std::min(bytes.size(), kFitsAnyPath));
    const std::size_t sent =
        co_await socket.async_send(piece, Socket::message_end_of_record, use_awaitable);
    bytes = bytes.subspan(sent);
  }
}

}  // namespace

Coroutine<> say_last_word(Socket& socket, const config::Key& key, LastWord word) {
  Opening opening{kLastWordFollows,
                  key.subkey(kLastWords).sign(std::as_bytes(std::span(&word, 1)))};
  const std::array<asio::const_buffer, 2> parts = {buffer_of(opening), buffer_of(word)};
  co_await asio::async_write(socket, parts, use_awaitable);
}

Coroutine<> Handshake::trade_nonces() {
  const std::optional<LastWord> word = co_await trade_nonces_or_hear_last_word();
  if (word) throw HandshakeError("its job has ended");
}

Coroutine<std::optional<LastWord>> Handshake::trade_nonces_or_hear_last_word() {
  Opening mine{.nonce = one_time_key_.public_half()};
  Opening theirs;
  std::error_code has_hung_up;  // What it has sent can still be read.
  co_await asio::async_write(socket_, buffer_of(mine),
                             asio::redirect_error(use_awaitable, has_hung_up));
  co_await asio::async_read(socket_, buffer_of(theirs), use_awaitable);
  if (theirs.protocol == kLastWordFollows) {
    LastWord word;
    co_await asio::async_read(socket_, buffer_of(word), use_awaitable);
    if (!key_.subkey(kLastWords)
             .signed_it(std::as_bytes(std::span(&word, 1)),
                        std::as_bytes(std::span(theirs.nonce)))) {
      throw HandshakeError("it holds another key");
    }
    co_return word;
  }
  if (theirs.protocol != mine.protocol) throw HandshakeError("it is not this version of Gridcast");
  nonces_ = {mine.nonce, theirs.nonce};
  if (role_ == Role::callee) std::swap(nonces_[0], nonces_[1]);
  co_return std::nullopt;
}

base::Bytes Handshake::transcript(Role signer, std::span<const std::byte> message) const {
  const auto nonces = std::as_bytes(std::span(nonces_));
  base::Bytes bytes(nonces.begin(), nonces.end());
  bytes.push_back(static_cast<std::byte>(signer));
  bytes.insert(bytes.end(), message.begin(), message.end());
  return bytes;
}

config::Digest Handshake::secret(Role sender) const {
  const std::optional<config::Digest> shared =
      one_time_key_.shared_with(nonces_[static_cast<std::size_t>(other_role())]);
  if (!shared) throw HandshakeError("it sent garbage");
  return key_.derive("frames", transcript(sender, std::as_bytes(std::span(*shared))));
}

Coroutine<> Handshake::send(base::Bytes message, bool in_short_segments) {
  Seal seal{static_cast<std::uint32_t>(message.size()), key_.sign(transcript(role_, message))};
  const config::Digest of_size =
      key_.subkey("sizes").sign(transcript(role_, base::encode(seal.size)));
  const std::array<asio::const_buffer, 3> parts = {
      buffer_of(seal), asio::buffer(of_size, seal.size > kMostUnsignedBytes ? sizeof(of_size) : 0),
      asio::buffer(message)};
  if (in_short_segments) {
    Bytes whole(asio::buffer_size(parts));
    asio::buffer_copy(asio::buffer(whole), parts);
    co_await write_in_short_segments(socket_, whole);
  } else {
    co_await asio::async_write(socket_, parts, use_awaitable);
  }
}

Coroutine<base::Bytes> Handshake::receive() {
  constexpr std::size_t kLongestAnswer = 64 << 20;
  const bool callee = role_ == Role::callee;
  Seal seal;
  co_await asio::async_read(socket_, buffer_of(seal), use_awaitable);
  if (seal.size > (callee ? kMostUnsignedBytes : kLongestAnswer))
    throw HandshakeError("it sent garbage");
  if (seal.size > kMostUnsignedBytes) {
    std::array<std::byte, sizeof(config::Digest)> of_size{};
    co_await asio::async_read(socket_, asio::buffer(of_size), use_awaitable);
    if (!key_.subkey("sizes").signed_it(transcript(other_role(), base::encode(seal.size)),
                                        of_size)) {
      throw HandshakeError("it holds another key");
    }
  }
  base::Bytes message(seal.size);
  co_await asio::async_read(socket_, asio::buffer(message), use_awaitable);
  const base::Bytes expected = transcript(other_role(), message);
  if (key_.signed_it(expected, std::as_bytes(std::span(seal.signature)))) co_return message;
  if (callee) {
    // A blank seal tells the caller that the keys differ, and gives it nothing to test guesses on.
    seal = Seal();
    co_await asio::async_write(socket_, buffer_of(seal), use_awaitable);
  }
  throw HandshakeError("it holds another key");
}

Coroutine<base::Bytes> Handshake::greet(const Greeting& greeting) {
  co_await trade_nonces();
  co_await send(base::encode(greeting), std::holds_alternative<NeighbourGreeting>(greeting));
  co_return co_await receive();
}

Coroutine<base::Bytes> greet(Socket& socket, const config::Key& key, const Greeting& greeting) {
  Handshake handshake(socket, key, Handshake::Role::caller);
  co_return co_await handshake.greet(greeting);
}

SocketTimeout::SocketTimeout(Socket& socket, Duration timeout)
    : socket_(std::make_shared<Socket*>(&socket)), timer_(socket.get_executor(), timeout) {
  timer_.async_wait([watched = socket_](std::error_code error) {
    if (!error && *watched != nullptr) std::exchange(*watched, nullptr)->close(error);
  });
}

Coroutine<Socket> connect_to(config::HostPort address, Duration timeout) {
  Socket socket(co_await asio::this_coro::executor);
  std::error_code worst = asio::error::connection_refused;
  const std::vector<asio::ip::tcp::endpoint> places = co_await resolve(address);
  for (const asio::ip::tcp::endpoint& place : places) {
    const std::error_code error = co_await try_connect(socket, place, timeout);
    if (!error) co_return socket;
    if (error != asio::error::connection_refused) worst = error;
  }
  throw std::system_error(worst);
}

Coroutine<Socket> connect_to_node_here(std::string name, Search search) {
  os::Descriptor socket = connect_locally(name, search);
  if (!socket) throw std::system_error(asio::error::connection_refused);
  const auto executor = co_await asio::this_coro::executor;
  co_return Socket(executor, Protocol(AF_UNIX, 0), socket.release());
}

pid_t local_peer(Socket& socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  os::checked(::getsockopt(socket.native_handle(), SOL_SOCKET, SO_PEERCRED, &peer, &size),
              "getsockopt");
  if (peer.uid != ::geteuid()) throw HandshakeError("it belongs to another user");
  return peer.pid;
}

Coroutine<> pause_for(Duration time) {
  asio::steady_timer timer(co_await asio::this_coro::executor, time);
  co_await timer.async_wait(use_awaitable);
}

}  // namespace gridcast::bootstrap
