/* Fortran has no exceptions, so a model whose batch has failed would compute on to the batch's end
 * with sums and halos that it never got, and its own checks would stop it. So comm%batch() runs its
 * body from here, and a call that fails jumps back. See journal/measurements/mitgcm.md.
 *
 * It does not jump past an open request, whose buffers may lie in the frames between, nor out of
 * an OpenMP region. The first failure after those are over jumps instead. */
#include <setjmp.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

__attribute__((weak)) int omp_get_level(void);

struct Body {
  const void* comm;
  int64_t number;
  int parallel_level;
  volatile int open_requests;
  struct Body* outer;
  jmp_buf start;
};

static _Thread_local struct Body* innermost;

static int parallel_level(void) { return omp_get_level == NULL ? 0 : omp_get_level(); }

/* Returns whether `run` came to its end. */
bool gridcast_fortran_run_body(const void* comm, void (*run)(void*), void* context) {
  static _Atomic int64_t bodies;
  struct Body body = {
      .comm = comm, .number = ++bodies, .parallel_level = parallel_level(), .outer = innermost};
  if (setjmp(body.start) != 0) return false;
  innermost = &body;
  run(context);
  innermost = body.outer;
  if (innermost != NULL) innermost->open_requests += body.open_requests;
  return true;
}

void gridcast_fortran_leave_body(const void* comm) {
  struct Body* body = innermost;
  if (body == NULL || body->comm != comm || body->open_requests > 0 ||
      body->parallel_level != parallel_level())
    return;
  innermost = body->outer;
  longjmp(body->start, 1);
}

/* The result is for the next. */
int64_t gridcast_fortran_request_opened(void) {
  if (innermost == NULL) return 0;
  ++innermost->open_requests;
  return innermost->number;
}

void gridcast_fortran_request_closed(int64_t opened_in) {
  for (struct Body* body = innermost; body != NULL; body = body->outer) {
    if (body->number == opened_in) --body->open_requests;
  }
}
