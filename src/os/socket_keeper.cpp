#include "os/socket_keeper.hpp"

#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <future>
#include <utility>

#include "os/file_message.hpp"
#include "os/forks.hpp"
#include "os/library_thread.hpp"

namespace gridcast::os {
namespace {

// The thread's numbers mean other files than everybody else's. So it makes bare system calls, which
// no sanitizer or other wrapper takes note of.
bool leave_shared_table(int kept) {
  constexpr unsigned kUnshare = 2;  // CLOSE_RANGE_UNSHARE, which older headers lack.
  return ::syscall(SYS_close_range, kept + 1, ~0U, kUnshare) == 0 &&
         ::syscall(SYS_close_range, 0, kept - 1, 0) == 0;
}

void give_up(int socket) {
  if (socket < 0) return;
  reset_on_close(socket);
  ::syscall(SYS_close, socket);
}

void keep_what_comes(int line) {
  std::array<int, SocketKeeper::kPlaces> kept{};
  kept.fill(-1);
  for (;;) {
    FileMessage<1> parcel;  // Its byte is the place.
    const long count = ::syscall(SYS_recvmsg, line, &parcel.message, 0);
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) break;
    if (const int socket = parcel.unpack().front(); socket >= 0)
      give_up(std::exchange(kept.at(parcel.byte), socket));
  }
  for (const int socket : kept) give_up(socket);
}

}  // namespace

void reset_on_close(int socket, bool resets) {
  const linger option{.l_onoff = resets ? 1 : 0, .l_linger = 0};
  ::syscall(SYS_setsockopt, socket, SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

std::unique_ptr<SocketKeeper> SocketKeeper::make() try {
  std::unique_ptr<SocketKeeper> keeper(new SocketKeeper);
  std::array<Descriptor, 2> ends = open_socket_pair();
  keeper->line_ = std::move(ends[0]);
  const Descriptor far_end = std::move(ends[1]);
  const auto has_own_table = std::make_shared<std::promise<bool>>();
  std::future<bool> answer = has_own_table->get_future();
  keeper->thread_ = start_library_thread("gridcast-keep", [line = far_end.get(), has_own_table] {
    const bool has_left = leave_shared_table(line);
    has_own_table->set_value(has_left);
    if (has_left) keep_what_comes(line);
  });
  return answer.get() ? std::move(keeper) : nullptr;
} catch (const std::system_error&) {
  return nullptr;
}

SocketKeeper::~SocketKeeper() {
  if (!thread_.joinable()) return;
  ::shutdown(line_.get(), SHUT_WR);
  thread_.join();
}

void SocketKeeper::keep(std::uint8_t place, Descriptor socket) {
  FileMessage<1> parcel{.byte = place};
  const int number = socket.get();
  parcel.pack({number});
  reset_on_close(number, false);
  if (::sendmsg(line_.get(), &parcel.message, MSG_NOSIGNAL | MSG_DONTWAIT) < 0)
    reset_on_close(number);
}

}  // namespace gridcast::os
