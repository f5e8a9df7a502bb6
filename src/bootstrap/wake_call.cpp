#include "bootstrap/wake_call.hpp"

#include <fcntl.h>

#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/read.hpp>
#include <asio/use_awaitable.hpp>

#include "bootstrap/peer_socket_setup.hpp"
#include "os/forks.hpp"
#include "os/process_handle.hpp"

namespace gridcast::bootstrap {
namespace {

constexpr Duration kTimeToSign = std::chrono::seconds(5);

// It needs no nonce, since it is only ever sent to a process of the same user.
constexpr std::string_view kLeadersWord = "wake up";
// Nor does this, since only a job's own lifelines are heard, and its key is new in every run.
constexpr std::string_view kNeighboursWord = "wake up, neighbour";

os::Descriptor copy_of(const os::Descriptor& file) {
  const auto copy = [&] { return ::fcntl(file.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1); };
  return os::Descriptor(os::checked(os::close_on_fork(copy), "dup"));
}

}  // namespace

Coroutine<> wake_neighbour(Socket socket, const config::Key& key) {
  const SocketTimeout deadline(socket, kTimeToSign);
  Handshake handshake(socket, key, Handshake::Role::caller);
  co_await handshake.trade_nonces();
  co_await handshake.send({});
}

std::optional<os::Descriptor> wake_local_rank(const std::string& socket_name,
                                              const config::Key& key) {
  const os::Descriptor socket = connect_locally(socket_name, Search::all_names);
  if (!socket) return std::nullopt;
  const config::Digest word = key.sign(std::as_bytes(std::span(kLeadersWord)));
  ::send(socket.get(), word.data(), word.size(), MSG_NOSIGNAL);
  ucred peer{};
  socklen_t size = sizeof(peer);
  ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size);
  if (peer.pid <= 0) return os::Descriptor();
  os::Descriptor process = os::open_process_handle(peer.pid);
  if (!process && errno == ESRCH) return std::nullopt;
  return process;
}

void wake_by_lifeline(const os::Descriptor& lifeline, const config::Key& key) {
  const config::Digest word = key.sign(std::as_bytes(std::span(kNeighboursWord)));
  ::send(lifeline.get(), word.data(), word.size(), MSG_NOSIGNAL);
}

WakeListener::WakeListener(const config::Key& key,
                           const std::vector<os::Descriptor>& node_listeners,
                           const os::Descriptor& local_ranks_listener,
                           const os::Descriptor& wake_fd)
    : key_(key) {
  const asio::steady_timer first_use(context_);  // Asio opens its own descriptors then.
  for (const os::Descriptor& listener : node_listeners) {
    asio::co_spawn(context_, node_calls_.take_calls(copy_of(listener)), asio::detached);
  }
  if (local_ranks_listener) {
    asio::co_spawn(context_, leader_calls_.take_calls(copy_of(local_ranks_listener)),
                   asio::detached);
  }
  os::Descriptor own(
      os::checked(::fcntl(wake_fd.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1), "dup"));
  asio::co_spawn(context_, hear_own_process(std::move(own)), asio::detached);
}

void WakeListener::listen_to(const os::Descriptor& lifeline) {
  if (lifeline) asio::co_spawn(context_, hear_lifeline(copy_of(lifeline)), asio::detached);
}

// A call that fails ends its coroutine with an exception, which nobody hears.
Coroutine<> WakeListener::hear_handshake(std::shared_ptr<Socket> socket) {
  const SocketTimeout deadline(*socket, kTimeToSign);
  if (is_local(*socket)) local_peer(*socket);
  Handshake handshake(*socket, key_, Handshake::Role::callee);
  co_await handshake.trade_nonces();
  co_await handshake.receive();
  context_.stop();
}

// With no timeout, since a leader calls only once, and may be paused before it has written.
Coroutine<> WakeListener::hear_leader(std::shared_ptr<Socket> socket) {
  local_peer(*socket);
  std::array<std::byte, sizeof(config::Digest)> word{};
  co_await asio::async_read(*socket, asio::buffer(word), asio::use_awaitable);
  if (key_.signed_it(std::as_bytes(std::span(kLeadersWord)), word)) context_.stop();
}

Coroutine<> WakeListener::hear_lifeline(os::Descriptor lifeline) {
  asio::posix::stream_descriptor file(context_, lifeline.release());
  std::array<std::byte, sizeof(config::Digest)> word{};
  co_await asio::async_read(file, asio::buffer(word), asio::use_awaitable);
  if (key_.signed_it(std::as_bytes(std::span(kNeighboursWord)), word)) context_.stop();
}

Coroutine<> WakeListener::hear_own_process(os::Descriptor wake_fd) {
  asio::posix::stream_descriptor file(context_, wake_fd.release());
  co_await file.async_wait(asio::posix::stream_descriptor::wait_read, asio::use_awaitable);
  context_.stop();
}

}  // namespace gridcast::bootstrap
