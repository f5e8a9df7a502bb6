/* Preloaded on both sides where MPICH's ranks outnumber the cores. MPICH 4.0 spins without ever
 * yielding, so each message would wait out another rank's time slice. Open MPI has a setting for
 * this, mpi_yield_when_idle. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sched.h>

unsigned ucp_worker_progress(void* worker) {
  static unsigned (*next)(void*);
  if (!next) next = (unsigned (*)(void*))dlsym(RTLD_NEXT, "ucp_worker_progress");
  const unsigned events = next(worker);
  if (events == 0) sched_yield();
  return events;
}
