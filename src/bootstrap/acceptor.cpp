#include "bootstrap/acceptor.hpp"

#include <sys/resource.h>

#include <asio/basic_socket_acceptor.hpp>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/this_coro.hpp>
#include <asio/use_awaitable.hpp>

#include "os/forks.hpp"
#include "os/poller.hpp"

namespace gridcast::bootstrap {
namespace {

constexpr std::size_t kMostUnprovenCallers = 128;
constexpr std::size_t kMostWhenShort = 8;  // Four neighbours, and as many others.
constexpr Duration kTimeToProve = std::chrono::milliseconds(100);

// The kernel gives out the lowest free descriptor, so a high one shows that few are left. Those are
// kept for the node's links and the program's files.
bool is_among_the_last(int descriptor) {
  constexpr rlim_t kKept = 64;
  rlimit limit{};
  return ::getrlimit(RLIMIT_NOFILE, &limit) == 0 && descriptor + kKept >= limit.rlim_cur;
}

}  // namespace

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
    take(executor, family, os::Descriptor(accepted));
  }
}

// A call for which there is no memory is dropped, and later ones are still taken.
void Acceptor::take(const asio::any_io_executor& executor, int family, os::Descriptor accepted) {
  try {
    const auto socket = std::make_shared<Socket>(executor, Protocol(family, 0), accepted.get());
    accepted.release();
    if (family != AF_UNIX) make_room_for(socket);
    asio::co_spawn(executor, answer_(socket), asio::detached);
  } catch (const std::exception&) {
    if (trouble_) trouble_(ENOMEM);
  }
}

void Acceptor::make_room_for(const std::shared_ptr<Socket>& socket) {
  forget_those_gone();
  const std::size_t most =
      is_among_the_last(socket->native_handle()) ? kMostWhenShort : kMostUnprovenCallers;
  while (unproven_.size() >= most) close_oldest();
  unproven_.push_back({socket, os::clock_now()});
}

void Acceptor::trust(const Socket& socket) {
  unproven_.remove_if([&](const Caller& caller) { return caller.socket.lock().get() == &socket; });
}

bool Acceptor::turn_strangers_away() {
  forget_those_gone();
  const Time now = os::clock_now();
  while (!unproven_.empty() && unproven_.front().came + kTimeToProve <= now) {
    close_oldest();
    // Other calls may have failed already, and have yet to say so.
    strangers_blamed_until_ = now + kTimeToProve;
  }
  return !unproven_.empty() || now < strangers_blamed_until_;
}

void Acceptor::forget_those_gone() {
  unproven_.remove_if([](const Caller& caller) { return caller.socket.expired(); });
}

void Acceptor::close_oldest() {
  std::error_code ignored;
  unproven_.front().socket.lock()->close(ignored);
  unproven_.pop_front();
}

}  // namespace gridcast::bootstrap
