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

// Repeats `step(done)`, which moves some more bytes and says how many, until all have moved.
template <class Step>
bool move_all(std::size_t size, Step step) {
  for (std::size_t done = 0; done < size;) {
    const ssize_t count = step(done);
    if (count == 0 || (count < 0 && errno != EINTR)) return false;
    done += std::max<ssize_t>(count, 0);
  }
  return true;
}

bool cross(decltype(::process_vm_readv)* call, pid_t process, engine::Address address,
           std::span<const std::byte> bytes) {
  return move_all(bytes.size(), [&](std::size_t done) {
    const iovec here{const_cast<std::byte*>(&bytes[done]), bytes.size() - done};
    const iovec there{reinterpret_cast<void*>(address + done), here.iov_len};
    return call(process, &here, 1, &there, 1, 0);
  });
}

}  // namespace

RankLine::RankLine(Descriptor socket) : socket_(std::move(socket)) {
  ::fcntl(socket_.get(), F_SETFL, ::fcntl(socket_.get(), F_GETFL) & ~O_NONBLOCK);
}

void RankLine::send_bytes(fabric::Bytes bytes) {
  const std::uint32_t size = bytes.size();
  const auto prefix = std::as_bytes(std::span(&size, 1));
  bytes.insert(bytes.begin(), prefix.begin(), prefix.end());
  move_all(bytes.size(), [&](std::size_t done) {
    return ::send(socket_.get(), &bytes[done], bytes.size() - done, MSG_NOSIGNAL);
  });
}

fabric::Bytes RankLine::receive_bytes() {
  const auto fill = [this](std::span<std::byte> bytes) {
    return move_all(bytes.size(), [&](std::size_t done) {
      return ::recv(socket_.get(), &bytes[done], bytes.size() - done, 0);
    });
  };
  std::uint32_t size = 0;
  if (!fill(std::as_writable_bytes(std::span(&size, 1)))) return {};
  fabric::Bytes bytes(size);
  return fill(bytes) ? std::move(bytes) : fabric::Bytes();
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
