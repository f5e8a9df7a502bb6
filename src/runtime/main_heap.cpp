#include "runtime/main_heap.hpp"

#include <sys/auxv.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <utility>

// glibc's note of the break. sbrk(0) is not safe: UCX's stand-in for it sets the break again, and
// so can undo what another thread's malloc has just added to the heap.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] void* __curbrk;

namespace gridcast::runtime {
namespace {

struct Block {
  void* address;
  void (*free_block)(void*);
  Block* earlier;
};

std::atomic<Block*> latest = nullptr;
const std::uintptr_t program_address = ::getauxval(AT_PHDR);

// It lies between the program and its break. With another allocator, there is nothing there.
bool is_in_main_heap(const void* block) {
  return block < __atomic_load_n(&__curbrk, __ATOMIC_RELAXED) &&
         reinterpret_cast<std::uintptr_t>(block) > program_address;
}

bool this_thread_allocates_there() {
  thread_local const bool does = [] {
    constexpr std::size_t kTooLargeForTheThreadsCache = 2048;
    void* const probe = std::malloc(kTooLargeForTheThreadsCache);
    const bool is_there = probe == nullptr || is_in_main_heap(probe);
    std::free(probe);
    return is_there;
  }();
  return does;
}

}  // namespace

bool set_aside(void* block, void (*free_block)(void*)) noexcept {
  if (!is_in_main_heap(block) || this_thread_allocates_there()) return false;
  auto* const entry = static_cast<Block*>(std::malloc(sizeof(Block)));
  if (entry == nullptr) return false;
  *entry = {block, free_block, latest};
  while (!latest.compare_exchange_weak(entry->earlier, entry)) {
  }
  return true;
}

void free_what_was_set_aside() noexcept {
  if (latest == nullptr || !this_thread_allocates_there()) return;
  for (Block* entry = latest.exchange(nullptr); entry != nullptr;) {
    entry->free_block(entry->address);
    std::free(std::exchange(entry, entry->earlier));
  }
}

}  // namespace gridcast::runtime
