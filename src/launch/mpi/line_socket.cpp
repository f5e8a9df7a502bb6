#include "launch/mpi/line_socket.hpp"

#include <fcntl.h>
#include <poll.h>

#include <asio/read_until.hpp>
#include <asio/write.hpp>

namespace gridcast::launch {

os::Descriptor LineSocket::open() {
  constexpr int kAboveScripts = 10;
  int ends[2];
  os::checked(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends), "cannot make a socket");
  const os::Descriptor theirs(ends[1]);
  socket_.assign(asio::local::stream_protocol(), ends[0]);
  return os::Descriptor(
      os::checked(::fcntl(theirs.get(), F_DUPFD_CLOEXEC, kAboveScripts), "cannot make a socket"));
}

std::string LineSocket::read_now(std::chrono::seconds patience) {
  pollfd watch{.fd = socket_.native_handle(), .events = POLLIN};
  int ready = 0;
  do {
    ready = ::poll(&watch, 1, static_cast<int>(patience / std::chrono::milliseconds(1)));
  } while (ready < 0 && errno == EINTR);
  if (ready <= 0) return "";
  asio::error_code error;
  std::size_t size = 0;
  do {
    size = asio::read_until(socket_, asio::dynamic_buffer(unread_), '\n', error);
  } while (error == asio::error::interrupted);
  return error ? "" : take_line(size);
}

std::string LineSocket::take_line(std::size_t size) {
  std::string line = unread_.substr(0, size - 1);
  unread_.erase(0, size);
  return line;
}

void LineSocket::follow(std::function<void(const std::string&)> hear,
                        std::function<void()> closed) {
  closed_ = std::move(closed);
  hear_ = std::move(hear);
  read_next();
}

void LineSocket::read_next() {
  asio::async_read_until(socket_, asio::dynamic_buffer(unread_), '\n',
                         [self = shared_from_this()](asio::error_code error, std::size_t size) {
                           if (error) return self->closed_ ? self->closed_() : void();
                           self->hear_(self->take_line(size));
                           self->read_next();
                         });
}

void LineSocket::send(std::string line) {
  unsent_.push_back(std::move(line) + '\n');
  if (unsent_.size() == 1) write_next();
}

void LineSocket::write_next() {
  asio::async_write(socket_, asio::buffer(unsent_.front()),
                    [self = shared_from_this()](asio::error_code error, std::size_t /*size*/) {
                      if (error) return;
                      self->unsent_.pop_front();
                      if (!self->unsent_.empty()) self->write_next();
                    });
}

}  // namespace gridcast::launch
