#include "bootstrap/blocking_call.hpp"

#include <fcntl.h>
#include <poll.h>

#include <asio/ip/tcp.hpp>

#include "os/forks.hpp"
#include "os/poller.hpp"

namespace gridcast::bootstrap {

bool becomes_ready(const os::Descriptor& socket, short event, Time latest) {
  using std::chrono::milliseconds;
  for (pollfd wanted{.fd = socket.get(), .events = event};;) {
    const auto left = std::chrono::ceil<milliseconds>(latest - os::clock_now());
    const int ready = ::poll(&wanted, 1, int(std::max(left, milliseconds()).count()));
    if (ready >= 0 || errno != EINTR) return ready > 0;
  }
}

Dialled dial(const config::HostPort& address, Duration patience) {
  std::error_code is_name;
  const asio::ip::tcp::endpoint place(asio::ip::make_address(address.host, is_name), address.port);
  if (is_name) return {.error = EINVAL};
  os::Descriptor socket = os::open_socket(place.protocol().family());
  ::fcntl(socket.get(), F_SETFL, O_NONBLOCK);
  if (::connect(socket.get(), place.data(), place.size()) != 0 && errno != EINPROGRESS)
    return {.error = errno};
  if (!becomes_ready(socket, POLLOUT, os::clock_now() + patience)) return {.error = ETIMEDOUT};
  int error = 0;
  socklen_t size = sizeof error;
  ::getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  return {error == 0 ? std::move(socket) : os::Descriptor(), error};
}

}  // namespace gridcast::bootstrap
