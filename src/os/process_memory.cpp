#include "os/process_memory.hpp"

#include <fmt/format.h>
#include <sys/uio.h>

#include <array>
#include <cstring>

#include "os/move_all.hpp"

namespace gridcast::os {
namespace {

bool cross(decltype(::process_vm_readv)* call, pid_t process, std::uintptr_t address,
           std::span<const std::byte> bytes) {
  std::size_t moved = 0;
  return move_all(moved, bytes.size(), [&](std::size_t done) {
    const iovec here{const_cast<std::byte*>(&bytes[done]), bytes.size() - done};
    const iovec there{reinterpret_cast<void*>(address + done), here.iov_len};
    return call(process, &here, 1, &there, 1, 0);
  });
}

}  // namespace

bool read_from_process(pid_t process, std::uintptr_t address, std::span<std::byte> bytes) {
  return cross(::process_vm_readv, process, address, bytes);
}

bool write_to_process(pid_t process, std::uintptr_t address, std::span<const std::byte> bytes) {
  return cross(::process_vm_writev, process, address, bytes);
}

std::optional<std::string> why_memory_is_out_of_reach(pid_t process, std::uintptr_t probe) {
  std::array<std::byte, 1> byte{};
  if (read_from_process(process, probe, byte) && write_to_process(process, probe, byte)) return {};
  return fmt::format(
      "a node's leader must reach the others' memory, but process_vm_readv says \"{}\"; run "
      "them as one user in one container that allows it, with kernel.yama.ptrace_scope at most 1, "
      "or use one rank a node",
      std::strerror(errno));
}

}  // namespace gridcast::os
