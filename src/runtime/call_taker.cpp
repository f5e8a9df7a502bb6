#include "runtime/call_taker.hpp"

#include <asio/basic_socket_acceptor.hpp>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/this_coro.hpp>
#include <asio/use_awaitable.hpp>

#include "runtime/forks.hpp"

namespace gridcast::runtime {

Task<> CallTaker::take_calls(Descriptor listening) {
  using Acceptor = asio::basic_socket_acceptor<Protocol>;
  const auto executor = co_await asio::this_coro::executor;
  const int family = family_of(listening);
  Acceptor acceptor(executor, Protocol(family, 0), listening.release());
  acceptor.non_blocking(true);
  for (;;) {
    co_await acceptor.async_wait(Acceptor::wait_read, asio::use_awaitable);
    // Asio's own accept would leave a moment in which a child inherits the socket.
    const int accepted = close_on_fork(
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

void CallTaker::make_room_for(const std::shared_ptr<Socket>& socket) {
  constexpr std::size_t kMostUnprovenCallers = 128;
  unproven_.remove_if([](const std::weak_ptr<Socket>& caller) { return caller.expired(); });
  if (unproven_.size() >= kMostUnprovenCallers) {
    std::error_code ignored;
    unproven_.front().lock()->close(ignored);
    unproven_.pop_front();
  }
  unproven_.push_back(socket);
}

}  // namespace gridcast::runtime
