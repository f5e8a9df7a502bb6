/* OpenMP cannot be asked which locks a thread holds. So these stand between the program and the
 * calls by which gfortran takes them. The linker takes this file only for a program that makes one.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stddef.h>

#include "held_locks.h"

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

/* These two are weak, since a static libgomp has them in one object with all its Fortran. */
__attribute__((weak)) void omp_unset_lock_(void* lock) {
  static _Atomic LockFunction known;
  gridcast_fortran_note_unlocked(lock);
  in_openmp(&known, __func__, omp_unset_lock)(lock);
}

__attribute__((weak)) void omp_set_lock_(void* lock) {
  static _Atomic LockFunction known;
  in_openmp(&known, __func__, omp_set_lock)(lock);
  gridcast_fortran_note_locked(lock, omp_unset_lock_);
}
