#include "os/process_memory.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>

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

// The advice brings the pages in as an access would, and is invalid where that would fault. It is
// also invalid before Linux 5.14, and then even for the stack.
bool is_invalid(int advice, std::span<const std::byte> bytes) {
  const auto fails = [advice](const void* start, std::size_t size) {
    const auto address = reinterpret_cast<std::uintptr_t>(start);
    const std::size_t offset = address % ::getpagesize();
    return ::madvise(reinterpret_cast<void*>(address - offset), offset + size, advice) != 0 &&
           errno == EINVAL;
  };
  // Each piece holds the address space's lock for a few milliseconds.
  constexpr std::size_t kPiece = std::size_t{4} << 20;
  for (std::size_t at = 0; at < bytes.size(); at += kPiece) {
    if (fails(&bytes[at], std::min(kPiece, bytes.size() - at))) return !fails(&advice, 1);
  }
  return false;
}

}  // namespace

bool is_protected_from_reading(std::span<const std::byte> bytes) {
  constexpr int kPopulateRead = 22;  // MADV_POPULATE_READ, which older headers lack.
  return is_invalid(kPopulateRead, bytes);
}

bool is_protected_from_writing(std::span<std::byte> bytes) {
  constexpr int kPopulateWrite = 23;
  return is_invalid(kPopulateWrite, bytes);
}

Descriptor open_own_memory() {
  // /proc/self is the main thread, which has no memory once it has ended.
  constexpr const char* kPath = "/proc/thread-self/mem";
  const auto open = [] { return ::open(kPath, O_RDWR | O_CLOEXEC); };
  return Descriptor(checked(close_on_fork(open), kPath));
}

// With no address space a write gives 0. Otherwise this one fails for want of a source, before the
// kernel asks for the address space's lock.
bool memory_has_gone(const Descriptor& memory) {
  return ::syscall(SYS_pwrite64, memory.get(), nullptr, std::size_t{1}, off_t{0}) == 0;
}

bool read_memory(const Descriptor& memory, std::uintptr_t address, std::span<std::byte> bytes) {
  return cross(::pread, memory, address, bytes);
}

bool write_memory(const Descriptor& memory, std::uintptr_t address,
                  std::span<const std::byte> bytes) {
  return cross(::pwrite, memory, address, bytes);
}

}  // namespace gridcast::os
