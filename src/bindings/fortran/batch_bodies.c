/* Fortran has no exceptions, so a model whose batch has failed would compute on to the batch's end
 * with sums and halos that it never got, and its own checks would stop it. So comm%batch() runs its
 * body from here, and a call that fails jumps back. See journal/measurements/mitgcm.md.
 *
 * The library knows what is open, and so says where to: see ../c/bodies.cpp. */
#include <setjmp.h>
#include <stddef.h>

#include "held_locks.h"

__attribute__((weak)) int omp_get_level(void);

/* Mirrored from gridcast.h, since the module can be built without it. */
int gridcast_begin_body(void* comm, void* start, int parallel_level);
void* gridcast_unwind_bodies(int parallel_level);
int gridcast_end_body(void);

static int parallel_level(void) { return omp_get_level == NULL ? 0 : omp_get_level(); }

enum { kMostLocks = 64 };
static _Thread_local struct HeldLock {
  void* lock;
  LockFunction unlock;
  size_t number;
} held[kMostLocks];
static _Thread_local size_t held_count;
static _Thread_local size_t locks_ever_taken;

void gridcast_fortran_note_locked(void* lock, LockFunction unlock) {
  if (held_count < kMostLocks)
    held[held_count++] = (struct HeldLock){lock, unlock, locks_ever_taken++};
}

/* A nestable lock is listed as often as it is held. */
void gridcast_fortran_note_unlocked(const void* lock) {
  size_t after = held_count;
  while (after > 0 && held[after - 1].lock != lock) --after;
  if (after == 0) return;
  for (; after < held_count; ++after) held[after - 1] = held[after];
  --held_count;
}

static void release_locks_from(size_t first) {
  while (held_count > 0 && held[held_count - 1].number >= first) {
    const struct HeldLock last = held[held_count - 1];
    last.unlock(last.lock); /* It takes itself off the list. */
  }
}

/* Returns the batch's status. */
int gridcast_fortran_run_body(void* comm, void (*run)(void*), void* context) {
  jmp_buf start;
  const int status = gridcast_begin_body(comm, &start, parallel_level());
  if (status != 0) return status;
  const size_t first_lock = locks_ever_taken;
  if (setjmp(start) == 0) {
    run(context);
  } else {
    release_locks_from(first_lock);
  }
  return gridcast_end_body();
}

void gridcast_fortran_leave_failed_body(void) {
  jmp_buf* const start = gridcast_unwind_bodies(parallel_level());
  if (start != NULL) longjmp(*start, 1);
}
