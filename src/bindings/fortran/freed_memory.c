/* Notices when the memory of a state's variable is freed. A state holds only addresses, and
 * gfortran may move an array in an assignment that should leave it in place. Nothing in Fortran
 * tells us.
 *
 * So these free() and realloc() stand between the program and its allocator. They take no lock,
 * since any thread or forked child may call them. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <malloc.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { kMostWatches = 1 << 20, kPageBits = 12, kPageSets = 1 << 16, kMostPagesToTry = 16 };

/* One for each address that some state has named, until that is freed. */
static struct Watch {
  _Atomic uintptr_t address; /* 0 if the watch is spare. */
  _Atomic int64_t frees;
} watches[kMostWatches];
static _Atomic int64_t watches_used;
/* How many watch a page of each set. Most short blocks need no other look. */
static _Atomic uint32_t watches_of_pages[kPageSets];

/* Mirrored in gridcast_states.f90. */
struct Claim {
  int64_t watch;
  int64_t frees;
};

/* With no watch left, the claim is one that counts as freed. */
struct Claim gridcast_fortran_watch(const void* start) {
  static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
  const uintptr_t address = (uintptr_t)start;
  pthread_mutex_lock(&lock);
  int64_t chosen = watches_used;
  for (int64_t at = 0; at < watches_used; ++at) {
    if (watches[at].address == 0 || watches[at].address == address) chosen = at;
    if (watches[at].address == address) break;
  }
  struct Claim claim = {0, -1};
  if (chosen < kMostWatches) {
    claim = (struct Claim){chosen, watches[chosen].frees};
    if (atomic_exchange(&watches[chosen].address, address) == 0)
      ++watches_of_pages[(address >> kPageBits) % kPageSets];
    if (chosen == watches_used) ++watches_used;
  }
  pthread_mutex_unlock(&lock);
  return claim;
}

bool gridcast_fortran_was_freed(const struct Claim* claim) {
  return watches[claim->watch].frees != claim->frees;
}

static bool may_be_watched(uintptr_t start, size_t size) {
  const uintptr_t last = (start + size) >> kPageBits;
  uintptr_t page = start >> kPageBits;
  if (last - page > kMostPagesToTry) return true;
  while (page <= last && watches_of_pages[page % kPageSets] == 0) ++page;
  return page <= last;
}

static void note_end_of(void* block) {
  if (block == NULL || watches_used == 0) return;
  const uintptr_t start = (uintptr_t)block;
  const size_t size = malloc_usable_size(block);
  if (!may_be_watched(start, size)) return;
  for (int64_t at = 0; at < watches_used; ++at) {
    const uintptr_t address = watches[at].address;
    if (address - start >= size) continue;
    ++watches[at].frees; /* Before the watch can be taken again. */
    watches[at].address = 0;
    --watches_of_pages[(address >> kPageBits) % kPageSets];
  }
}

/* dlsym() may itself call free(), and that block is then leaked. */
static void* next_definition(void* _Atomic* known, const char* name) {
  static _Thread_local volatile bool is_looking __attribute__((tls_model("initial-exec")));
  if (*known != NULL || is_looking) return *known;
  is_looking = true;
  *known = dlsym(RTLD_NEXT, name);
  is_looking = false;
  return *known;
}

/* They are weak, since the program may be linked with an allocator of its own. That one's would
 * inherit any lesser visibility, and the C library would then not call it. */
__attribute__((weak, visibility("default"))) void free(void* block) {
  static void* _Atomic known;
  void (*real)(void*) = NULL;
  *(void**)&real = next_definition(&known, "free");
  note_end_of(block);
  if (real != NULL) real(block);
}

__attribute__((weak, visibility("default"))) void* realloc(void* block, size_t size) {
  static void* _Atomic known;
  void* (*real)(void*, size_t) = NULL;
  *(void**)&real = next_definition(&known, "realloc");
  note_end_of(block);
  return real != NULL ? real(block, size) : NULL;
}
