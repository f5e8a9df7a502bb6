#include "bootstrap/acceptor.hpp"

#include <asio/basic_socket_acceptor.hpp>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/this_coro.hpp>
#include <asio/use_awaitable.hpp>

#include "os/forks.hpp"

namespace gridcast::bootstrap {

Coroutine<> Acceptor::take_calls(os::Descriptor listening) {
  using Listener = asio::basic_socket_acceptor<Protocol>;
  const auto executor = co_await asio::this_coro::executor;
  const int family = family_of(listening);
  Listener acceptor(executor, Protocol(family, 0), listening.release());
  acceptor.non_blocking(true);
  for (;;) {
    co_await acceptor.async_wait(Listener::wait_read, asio::use_awaitable);
    // Asio's own accept would leave a moment in which a child inherits the socket.
    const int accepted = os::close_on_fork(
        [&] { return ::accept4(acceptor.native_handle(), nullptr, nullptr, SOCK_CLOEXEC); });
    if (accepted < 0) {
      if (errno == EAGAIN) continue;
      if (trouble_) trouble_(errno);
      co_await pause_for(std::chrono::milliseconds(50));
      continue;
    }
    const auto socket = std::make_shared<Socket>(executor, Protocol(family, 0), accepted);
    if (family != AF_UNIX) make_room_for(socket);
    asio::co_spawn(executor, answer_(socket), asio::detached);
  }
}

void Acceptor::make_room_for(const std::shared_ptr<Socket>& socket) {
  constexpr std::size_t kMostUnprovenCallers = 128;
  unproven_.remove_if([](const std::weak_ptr<Socket>& caller) { return caller.expired(); });
  if (unproven_.size() >= kMostUnprovenCallers) {
    std::error_code ignored;
    unproven_.front().lock()->close(ignored);
    unproven_.pop_front();
  }
  unproven_.push_back(socket);
}

}  // namespace gridcast::bootstrap
