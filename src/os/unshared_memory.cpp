#include "os/unshared_memory.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <cstdint>
#include <span>
#include <string_view>

// All system calls are raw, since the sanitizers' stand-ins take locks.
namespace gridcast::os {
namespace {

constexpr std::size_t kMostCopied = std::size_t{64} << 20;
constexpr std::size_t kSmall = std::size_t{1} << 20;

struct Mapping {
  std::uintptr_t begin = 0;
  std::size_t size = 0;
  bool is_shared_and_writable = false;
  bool is_the_librarys = false;
};

// The format is in proc_pid_maps(5).
Mapping parse(std::string_view line) {
  constexpr int kHexadecimal = 16;
  const char* const last = line.data() + line.size();
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;
  const char* const dash = std::from_chars(line.data(), last, begin, kHexadecimal).ptr;
  const char* const access = std::from_chars(dash + 1, last, end, kHexadecimal).ptr + 1;
  return {begin, end - begin, access[1] == 'w' && access[3] == 's',
          line.find("/memfd:gridcast-") != std::string_view::npos};
}

// Returns whether it has seen them all.
template <class Visit>
bool for_each_shared_mapping(Visit visit) {
  const long maps = ::syscall(SYS_openat, AT_FDCWD, "/proc/self/maps", O_RDONLY);
  if (maps < 0) return false;
  std::array<char, 4096> text{};
  std::array<char, 128> line{};
  std::size_t length = 0;
  long count = 0;
  while ((count = ::syscall(SYS_read, maps, text.data(), text.size())) > 0) {
    for (const char letter : std::span(text).first(count)) {
      if (letter != '\n') {
        if (length < line.size()) line[length++] = letter;
        continue;
      }
      const Mapping mapping = parse({line.data(), length});
      if (mapping.is_shared_and_writable) visit(mapping);
      length = 0;
    }
  }
  ::syscall(SYS_close, maps);
  return count == 0;
}

// The kernel does the reading, since it declines a device's memory, and pages beyond a file's end.
bool replace_by_copy(const Mapping& mapping) {
  const std::size_t size = mapping.size;
  const long copy =
      ::syscall(SYS_mmap, 0L, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1L, 0L);
  if (copy == -1) return false;
  const iovec from{reinterpret_cast<void*>(mapping.begin), size};
  const iovec to{reinterpret_cast<void*>(copy), size};
  const long copied = ::syscall(SYS_process_vm_readv, ::getpid(), &to, 1L, &from, 1L, 0L);
  constexpr long kThere = MREMAP_MAYMOVE | MREMAP_FIXED;
  if (copied == static_cast<long>(size) &&
      ::syscall(SYS_mremap, copy, size, size, kThere, mapping.begin) != -1) {
    return true;
  }
  ::syscall(SYS_munmap, copy, size);
  return false;
}

}  // namespace

bool unshare_memory() {
  std::size_t room = kMostCopied;
  const auto copy = [&room](const Mapping& mapping) {
    if (mapping.is_the_librarys || mapping.size > room || !replace_by_copy(mapping)) return false;
    room -= mapping.size;
    return true;
  };
  // Small ones go first, so that an MPI's large segments do not crowd a table out.
  for_each_shared_mapping([&](const Mapping& mapping) {
    if (mapping.size <= kSmall) copy(mapping);
  });
  bool is_any_left = false;
  const bool has_seen_all = for_each_shared_mapping([&](const Mapping& mapping) {
    if (copy(mapping)) return;
    if (::syscall(SYS_mprotect, mapping.begin, mapping.size, PROT_NONE) != 0) is_any_left = true;
  });
  return has_seen_all && !is_any_left;
}

}  // namespace gridcast::os
