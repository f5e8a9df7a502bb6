#include "runtime/rank_line.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <csignal>
#include <cstring>

#include "runtime/log.hpp"

namespace gridcast::runtime {
namespace {

using Length = std::uint32_t;

// Repeats `step(done)`, which moves some more bytes and says how many, until all have moved.
// Otherwise errno says why not, and is 0 at the end of a stream.
template <class Step>
bool move_all(std::size_t& done, std::size_t size, Step step) {
  while (done < size) {
    errno = 0;
    const ssize_t count = step(done);
    if (count == 0 || (count < 0 && errno != EINTR)) return false;
    done += std::max<ssize_t>(count, 0);
  }
  return true;
}

bool cross(decltype(::process_vm_readv)* call, pid_t process, engine::Address address,
           std::span<const std::byte> bytes) {
  std::size_t moved = 0;
  return move_all(moved, bytes.size(), [&](std::size_t done) {
    const iovec here{const_cast<std::byte*>(&bytes[done]), bytes.size() - done};
    const iovec there{reinterpret_cast<void*>(address + done), here.iov_len};
    return call(process, &here, 1, &there, 1, 0);
  });
}

}  // namespace

RankLine::RankLine(Descriptor socket, Mode mode)
    : socket_(std::move(socket)), flags_(mode == Mode::nonblocking ? MSG_DONTWAIT : 0) {
  ::fcntl(socket_.get(), F_SETFL, ::fcntl(socket_.get(), F_GETFL) & ~O_NONBLOCK);
}

void RankLine::send_bytes(const fabric::Bytes& bytes) {
  const Length size = bytes.size();
  const auto prefix = std::as_bytes(std::span(&size, 1));
  outgoing_.insert(outgoing_.end(), prefix.begin(), prefix.end());
  outgoing_.insert(outgoing_.end(), bytes.begin(), bytes.end());
  flush();
}

bool RankLine::flush() {
  std::size_t sent = 0;
  const bool all = move_all(sent, outgoing_.size(), [&](std::size_t done) {
    return ::send(socket_.get(), &outgoing_[done], outgoing_.size() - done, flags_ | MSG_NOSIGNAL);
  });
  if (!all && errno != EAGAIN) sent = outgoing_.size();
  outgoing_.erase(outgoing_.begin(), outgoing_.begin() + static_cast<std::ptrdiff_t>(sent));
  return outgoing_.empty();
}

void RankLine::finish() {
  // The other end may be blocked in sending, and would then never read.
  ::shutdown(socket_.get(), SHUT_RD);
  flags_ = 0;
  flush();
}

bool RankLine::fill(std::size_t size) {
  incoming_.resize(std::max(incoming_.size(), size));
  const bool all = move_all(received_, size, [&](std::size_t done) {
    return ::recv(socket_.get(), &incoming_[done], size - done, flags_);
  });
  closed_ = closed_ || (!all && errno != EAGAIN);
  return all;
}

std::optional<fabric::Bytes> RankLine::receive_bytes() {
  if (!fill(sizeof(Length))) return std::nullopt;
  Length size = 0;
  std::memcpy(&size, incoming_.data(), sizeof size);
  if (!fill(sizeof size + size)) return std::nullopt;
  received_ = 0;
  const std::byte* const begin = incoming_.data() + sizeof size;
  return fabric::Bytes(begin, begin + size);
}

bool is_last(const engine::Notice& notice) {
  return std::holds_alternative<engine::Left>(notice) ||
         std::holds_alternative<engine::Refused>(notice);
}

void die_with_node(const Settings& settings, const std::string& why) {
  Log(settings).warning(fmt::format("rank {} ends, because {}", settings.rank, why));
  std::raise(SIGKILL);
  std::abort();
}

bool read_from_process(pid_t process, engine::Address address, std::span<std::byte> bytes) {
  return cross(::process_vm_readv, process, address, bytes);
}

bool write_to_process(pid_t process, engine::Address address, std::span<const std::byte> bytes) {
  return cross(::process_vm_writev, process, address, bytes);
}

std::optional<std::string> why_memory_is_out_of_reach(pid_t process, engine::Address probe) {
  std::array<std::byte, 1> byte{};
  if (read_from_process(process, probe, byte) && write_to_process(process, probe, byte)) return {};
  return fmt::format(
      "a node's first rank must reach the others' memory, but process_vm_readv says \"{}\"; run "
      "them as one user in one container that allows it, with kernel.yama.ptrace_scope at most 1, "
      "or use one rank a node",
      std::strerror(errno));
}

}  // namespace gridcast::runtime
