/* OpenMP cannot be asked which locks a thread holds. So these stand between the program and the
 * calls by which it takes them. The linker takes this file only for a program that makes one.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stddef.h>

#include "held_locks.h"

typedef void (*AnyFunction)(void);

void omp_set_lock(void* lock);
void omp_unset_lock(void* lock);

/* A libgomp that is linked statically has none to find. Its critical regions are plain locks. */
static LockFunction in_openmp(_Atomic LockFunction* known, const char* name, LockFunction plain) {
  if (*known != NULL) return *known;
  LockFunction found = NULL;
  *(void**)&found = dlsym(RTLD_NEXT, name);
  return *known = found != NULL ? found : plain;
}

void GOMP_critical_name_end(void* name) {
  static _Atomic LockFunction known;
  gridcast_fortran_note_unlocked(name);
  in_openmp(&known, __func__, omp_unset_lock)(name);
}

void GOMP_critical_name_start(void* name) {
  static _Atomic LockFunction known;
  in_openmp(&known, __func__, omp_set_lock)(name);
  gridcast_fortran_note_locked(name, GOMP_critical_name_end);
}

static void* nameless;

static void end_nameless(void* name) {
  static _Atomic LockFunction known;
  gridcast_fortran_note_unlocked(name);
  in_openmp(&known, "GOMP_critical_end", omp_unset_lock)(name);
}

void GOMP_critical_end(void) { end_nameless(&nameless); }

void GOMP_critical_start(void) {
  static _Atomic LockFunction known;
  in_openmp(&known, __func__, omp_set_lock)(&nameless);
  gridcast_fortran_note_locked(&nameless, end_nameless);
}

/* The calls for one kind of lock. They are weak, since a static libgomp has them in one object with
 * all its Fortran. */
#define WATCH_LOCKS(set, unset, test)                                        \
  __attribute__((weak)) void unset(void* lock) {                             \
    static _Atomic LockFunction known;                                       \
    gridcast_fortran_note_unlocked(lock);                                    \
    in_openmp(&known, __func__, omp_unset_lock)(lock);                       \
  }                                                                          \
  __attribute__((weak)) void set(void* lock) {                               \
    static _Atomic LockFunction known;                                       \
    in_openmp(&known, __func__, omp_set_lock)(lock);                         \
    gridcast_fortran_note_locked(lock, unset);                               \
  }                                                                          \
  __attribute__((weak)) int test(void* lock) {                               \
    static _Atomic LockFunction known;                                       \
    const AnyFunction real = (AnyFunction)in_openmp(&known, __func__, NULL); \
    const int depth = ((int (*)(void*))real)(lock);                          \
    if (depth != 0) gridcast_fortran_note_locked(lock, unset);               \
    return depth;                                                            \
  }

WATCH_LOCKS(omp_set_lock_, omp_unset_lock_, omp_test_lock_)
WATCH_LOCKS(omp_set_nest_lock_, omp_unset_nest_lock_, omp_test_nest_lock_)

#if GRIDCAST_IS_FLANG
/* Its omp_lib has C's names, and its critical regions are LLVM's. */
WATCH_LOCKS(omp_set_lock, omp_unset_lock, omp_test_lock)
WATCH_LOCKS(omp_set_nest_lock, omp_unset_nest_lock, omp_test_nest_lock)

__attribute__((weak)) int __kmpc_global_thread_num(void* place);

__attribute__((weak)) void __kmpc_end_critical(void* place, int thread, void* name) {
  static _Atomic LockFunction known;
  gridcast_fortran_note_unlocked(name);
  ((void (*)(void*, int, void*))(AnyFunction)in_openmp(&known, __func__, NULL))(place, thread,
                                                                                name);
}

static void end_critical(void* name) {
  __kmpc_end_critical(NULL, __kmpc_global_thread_num(NULL), name);
}

__attribute__((weak)) void __kmpc_critical_with_hint(void* place, int thread, void* name,
                                                     unsigned hint) {
  static _Atomic LockFunction known;
  const AnyFunction real = (AnyFunction)in_openmp(&known, __func__, NULL);
  ((void (*)(void*, int, void*, unsigned))real)(place, thread, name, hint);
  gridcast_fortran_note_locked(name, end_critical);
}

/* In LLVM's library too, this is the other with no hint. */
__attribute__((weak)) void __kmpc_critical(void* place, int thread, void* name) {
  __kmpc_critical_with_hint(place, thread, name, 0);
}
#endif
