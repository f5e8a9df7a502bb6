#include "runtime/local_rank_socket.hpp"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "bootstrap/mailbox.hpp"
#include "config/log.hpp"
#include "os/file_message.hpp"
#include "os/forks.hpp"

namespace gridcast::runtime {

// If the socket is full, there are nudges enough in it.
void LocalRankSocket::nudge() const { ::send(socket_.get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL); }

bool LocalRankSocket::take_nudges() {
  std::array<char, 1024> nudges{};
  const ssize_t count = ::recv(socket_.get(), nudges.data(), nudges.size(), MSG_DONTWAIT);
  closed_ = closed_ || count == 0 || (count < 0 && errno != EAGAIN && errno != EINTR);
  return count > 0;
}

bool LocalRankSocket::all_is_read() const {
  int unread = 0;
  ::ioctl(socket_.get(), SIOCOUTQ, &unread);
  return unread == 0;
}

void LocalRankSocket::send_file(const os::Descriptor& file) {
  os::FileMessage<1> parcel;
  parcel.pack({file.get()});
  // If the other has ended, that is noticed elsewhere.
  if (::sendmsg(socket_.get(), &parcel.message, MSG_NOSIGNAL) < 0 && errno != EPIPE &&
      errno != ECONNRESET) {
    os::checked(-1, "cannot share memory between a node's ranks");
  }
}

std::optional<os::Descriptor> LocalRankSocket::receive_file() {
  os::FileMessage<1> parcel;
  ssize_t count = 0;
  os::Descriptor file(os::close_on_fork([&] {
    count = ::recvmsg(socket_.get(), &parcel.message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
    closed_ = closed_ || count == 0 || (count < 0 && errno != EAGAIN);
    return count > 0 ? parcel.unpack().front() : -1;
  }));
  return count > 0 ? std::optional(std::move(file)) : std::nullopt;
}

bool is_last(const engine::Notice& notice) {
  return std::holds_alternative<engine::Left>(notice) ||
         std::holds_alternative<engine::Refused>(notice);
}

engine::Refused die_unless_warned(const config::Settings& settings, const std::string& why,
                                  bool has_moved) {
  if (has_moved) return {.reason = why, .has_moved = true};
  // A scheduler signals all processes at once, so a rank may end before its launcher has run.
  constexpr Duration kLaunchersLag = std::chrono::milliseconds(40);
  const std::filesystem::path note =
      bootstrap::Mailbox(settings.mailbox).place_of(bootstrap::Mailbox::kWarned);
  const auto is_warned = [&] { return ::access(note.c_str(), F_OK) == 0; };
  if (!note.empty() && !is_warned()) std::this_thread::sleep_for(kLaunchersLag);
  if (!is_warned()) die_with_node(settings, why);
  return {why};
}

void die_with_node(const config::Settings& settings, const std::string& why) {
  config::Log(settings).warning(fmt::format("{} ends, because {}", settings.who(), why));
  std::raise(SIGKILL);
  std::abort();
}

}  // namespace gridcast::runtime
