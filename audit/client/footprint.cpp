// Stands in for four calls of libc, to learn which shared memory is another rank's.
//
// The kernel keeps only one peak, of all resident pages. So borrowed memory is made wholly resident
// as it is mapped, and stays so. Between two mappings it is then a constant, and each stretch gets
// a peak of its own.
#include "footprint.hpp"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <string>

namespace audit {
namespace {

std::array<std::atomic<void*>, 1024> borrowed_mappings;  // Read without the mutex.
std::atomic<bool> counts_borrowed = false;
std::mutex mutex;
std::size_t borrowed = 0;
std::size_t peak = 0;

std::string own_mark() { return "-of-" + std::to_string(::getpid()) + "."; }

bool is_another_ranks(int file) {
  std::error_code unreadable;
  const std::string name =
      std::filesystem::read_symlink("/proc/thread-self/fd/" + std::to_string(file), unreadable);
  return name.starts_with("/memfd:gridcast-ranks-of-") &&
         name.find(own_mark()) == std::string::npos;
}

void note_peak() {
  std::ifstream status("/proc/thread-self/status");
  for (std::string line; std::getline(status, line);) {
    if (!line.starts_with("VmHWM:")) continue;
    const std::size_t resident = std::stoull(line.substr(line.find(':') + 1)) * 1024;
    peak = std::max(peak, resident - std::min(resident, borrowed));
  }
}

void begin_stretch() { std::ofstream("/proc/thread-self/clear_refs") << 5; }

bool replace_mapping(void* old, void* fresh) {
  return std::ranges::any_of(borrowed_mappings, [&](std::atomic<void*>& mapping) {
    void* expected = old;
    return mapping == old && mapping.compare_exchange_strong(expected, fresh);
  });
}

void borrow(void* start, std::size_t size) {
  if (counts_borrowed) return;
  const std::lock_guard lock(mutex);
  if (!replace_mapping(nullptr, start)) return;  // It then counts as this process's own.
  note_peak();
  for (std::size_t at = 0; at < size; at += ::getpagesize())
    static_cast<void>(static_cast<volatile char*>(start)[at]);
  borrowed += size;
  note_peak();
  begin_stretch();
}

}  // namespace

void count_borrowed_memory() { counts_borrowed = true; }

std::size_t peak_footprint() {
  const std::lock_guard lock(mutex);
  note_peak();
  return peak;
}

}  // namespace audit

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" int memfd_create(const char* name, unsigned flags) noexcept {
  return static_cast<int>(::syscall(SYS_memfd_create, (name + audit::own_mark()).c_str(), flags));
}

extern "C" void* mmap(void* hint, std::size_t size, int access, int flags, int file,
                      off_t offset) noexcept {
  void* const start =
      reinterpret_cast<void*>(::syscall(SYS_mmap, hint, size, access, flags, file, offset));
  if (start != MAP_FAILED && file >= 0 && audit::is_another_ranks(file)) audit::borrow(start, size);
  return start;
}

extern "C" int munmap(void* start, std::size_t size) noexcept {
  const auto unmap = [&] { return static_cast<int>(::syscall(SYS_munmap, start, size)); };
  if (start == nullptr || !audit::replace_mapping(start, nullptr)) return unmap();
  const std::lock_guard lock(audit::mutex);
  audit::note_peak();
  const int result = unmap();
  audit::borrowed -= size;
  audit::begin_stretch();
  return result;
}

// Pages that their owner gives up read as zeros, and leave it, but stay with those who borrow them.
extern "C" int madvise(void* start, std::size_t size, int advice) noexcept {
  if (advice == MADV_REMOVE) {
    std::memset(start, 0, size);
    advice = MADV_DONTNEED;
  }
  return static_cast<int>(::syscall(SYS_madvise, start, size, advice));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
