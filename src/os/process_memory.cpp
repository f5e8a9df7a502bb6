#include "os/process_memory.hpp"

#include <fcntl.h>

#include "os/forks.hpp"
#include "os/move_all.hpp"

namespace gridcast::os {
namespace {

template <class Call, class Byte>
bool cross(Call call, const Descriptor& memory, std::uintptr_t address, std::span<Byte> bytes) {
  std::size_t moved = 0;
  const bool all = move_all(moved, bytes.size(), [&](std::size_t done) {
    return call(memory.get(), &bytes[done], bytes.size() - done,
                static_cast<off_t>(address + done));
  });
  if (!all) errno = errno == 0 ? ESRCH : errno == EIO ? EFAULT : errno;
  return all;
}

}  // namespace

Descriptor open_own_memory() {
  // /proc/self is the main thread, which has no memory once it has ended.
  constexpr const char* kPath = "/proc/thread-self/mem";
  const auto open = [] { return ::open(kPath, O_RDWR | O_CLOEXEC); };
  return Descriptor(checked(close_on_fork(open), kPath));
}

// Where nothing is mapped a read fails, and only with no address space does it give nothing.
bool memory_has_gone(const Descriptor& memory) {
  std::byte byte{};
  return ::pread(memory.get(), &byte, 1, 0) == 0;
}

bool read_memory(const Descriptor& memory, std::uintptr_t address, std::span<std::byte> bytes) {
  return cross(::pread, memory, address, bytes);
}

bool write_memory(const Descriptor& memory, std::uintptr_t address,
                  std::span<const std::byte> bytes) {
  return cross(::pwrite, memory, address, bytes);
}

}  // namespace gridcast::os
