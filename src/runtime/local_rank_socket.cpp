#include "runtime/local_rank_socket.hpp"

#include <fcntl.h>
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
#include "os/forks.hpp"
#include "os/move_all.hpp"

namespace gridcast::runtime {
namespace {

using Length = std::uint32_t;

// One byte that carries a file.
struct Parcel {
  char byte = 0;
  iovec vector{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
};

}  // namespace

LocalRankSocket::LocalRankSocket(os::Descriptor socket, Mode mode)
    : socket_(std::move(socket)), flags_(mode == Mode::nonblocking ? MSG_DONTWAIT : 0) {
  ::fcntl(socket_.get(), F_SETFL, ::fcntl(socket_.get(), F_GETFL) & ~O_NONBLOCK);
}

void LocalRankSocket::send_bytes(const base::Bytes& bytes) {
  const Length size = bytes.size();
  const auto prefix = std::as_bytes(std::span(&size, 1));
  outgoing_.insert(outgoing_.end(), prefix.begin(), prefix.end());
  outgoing_.insert(outgoing_.end(), bytes.begin(), bytes.end());
  flush();
}

bool LocalRankSocket::flush() {
  std::size_t sent = 0;
  const bool all = os::move_all(sent, outgoing_.size(), [&](std::size_t done) {
    return ::send(socket_.get(), &outgoing_[done], outgoing_.size() - done, flags_ | MSG_NOSIGNAL);
  });
  if (!all && errno != EAGAIN) sent = outgoing_.size();
  sent_to_ += sent;
  outgoing_.erase(outgoing_.begin(), outgoing_.begin() + static_cast<std::ptrdiff_t>(sent));
  return outgoing_.empty();
}

bool LocalRankSocket::spill(SpillFile& file) {
  const std::uint64_t from = std::max(spilled_to_, sent_to_);
  spilled_to_ = sent_to_ + outgoing_.size();
  return file.append(from, std::span(outgoing_).subspan(from - sent_to_));
}

void LocalRankSocket::read_ahead(const SpillFile::Piece& piece) {
  const std::uint64_t end = piece.position + piece.bytes.size();
  if (piece.position > known_to_ || end <= known_to_) return;
  ahead_.insert(ahead_.end(), piece.bytes.end() - static_cast<std::ptrdiff_t>(end - known_to_),
                piece.bytes.end());
  known_to_ = end;
}

bool LocalRankSocket::all_is_read() const {
  int unread = 0;
  ::ioctl(socket_.get(), SIOCOUTQ, &unread);
  return outgoing_.empty() && unread == 0;
}

void LocalRankSocket::finish() {
  // The other end may be blocked in sending, and would then never read.
  ::shutdown(socket_.get(), SHUT_RD);
  flags_ = 0;
  flush();
}

void LocalRankSocket::send_file(const os::Descriptor& file) {
  Parcel parcel;
  const int number = file.get();
  cmsghdr* const header = CMSG_FIRSTHDR(&parcel.message);
  header->cmsg_len = CMSG_LEN(sizeof number);
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(header), &number, sizeof number);
  // A node that has already ended may have said why.
  if (::sendmsg(socket_.get(), &parcel.message, MSG_NOSIGNAL) < 0 && errno != EPIPE) {
    os::checked(-1, "cannot lend this rank's memory to its node");
  }
}

std::optional<os::Descriptor> LocalRankSocket::receive_file() {
  Parcel parcel;
  ssize_t count = 0;
  os::Descriptor file(os::close_on_fork([&] {
    count = ::recvmsg(socket_.get(), &parcel.message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
    closed_ = closed_ || count == 0 || (count < 0 && errno != EAGAIN);
    int number = -1;
    const cmsghdr* const header = count > 0 ? CMSG_FIRSTHDR(&parcel.message) : nullptr;
    if (header != nullptr) std::memcpy(&number, CMSG_DATA(header), sizeof number);
    return number;
  }));
  return count > 0 ? std::optional(std::move(file)) : std::nullopt;
}

// Returns what recv() would.
ssize_t LocalRankSocket::take(std::span<std::byte> space) {
  if (!ahead_.empty()) {
    const std::ptrdiff_t count = std::min(std::ssize(space), std::ssize(ahead_));
    std::copy_n(ahead_.begin(), count, space.begin());
    ahead_.erase(ahead_.begin(), ahead_.begin() + count);
    return count;
  }
  while (socket_read_to_ < known_to_) {
    std::array<std::byte, 4096> known{};
    const std::size_t size = std::min<std::size_t>(known.size(), known_to_ - socket_read_to_);
    const ssize_t count = ::recv(socket_.get(), known.data(), size, MSG_DONTWAIT);
    if (count <= 0) return count;
    socket_read_to_ += count;
  }
  const ssize_t count = ::recv(socket_.get(), space.data(), space.size(), MSG_DONTWAIT);
  known_to_ = socket_read_to_ += std::max<ssize_t>(count, 0);
  return count;
}

bool LocalRankSocket::fill(std::size_t size) {
  incoming_.resize(std::max(incoming_.size(), size));
  const bool all = os::move_all(received_, size, [&](std::size_t done) {
    return take({&incoming_[done], size - done});
  });
  closed_ = closed_ || (!all && errno != EAGAIN);
  return all;
}

std::optional<base::Bytes> LocalRankSocket::receive_bytes() {
  if (!fill(sizeof(Length))) return std::nullopt;
  Length size = 0;
  std::memcpy(&size, incoming_.data(), sizeof size);
  if (!fill(sizeof size + size)) return std::nullopt;
  received_ = 0;
  const std::byte* const begin = incoming_.data() + sizeof size;
  return base::Bytes(begin, begin + size);
}

bool is_last(const engine::Notice& notice) {
  return std::holds_alternative<engine::Left>(notice) ||
         std::holds_alternative<engine::Refused>(notice);
}

engine::Refused die_unless_warned(const config::Settings& settings, const std::string& why) {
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
