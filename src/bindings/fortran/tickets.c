/* Fortran copies a request or a communicator without telling us, so a handle may outlive what it
 * points to. Each one therefore comes with a ticket: a counter, and its value at the time. Closing
 * the handle advances the counter, which voids every copy. Counters are reused but never freed. */
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

struct Counter {
  _Atomic int64_t value;
  struct Counter* next_spare;
};

/* Mirrored in gridcast_c.f90. */
struct Ticket {
  struct Counter* counter;
  int64_t value;
  const void* handle;
};

static struct {
  pthread_mutex_t lock;
  struct Counter* first;
} spare_counters = {PTHREAD_MUTEX_INITIALIZER, NULL};

struct Ticket gridcast_fortran_ticket_for(const void* handle) {
  if (handle == NULL) return (struct Ticket){NULL, 0, NULL};
  pthread_mutex_lock(&spare_counters.lock);
  struct Counter* counter = spare_counters.first;
  if (counter != NULL) spare_counters.first = counter->next_spare;
  pthread_mutex_unlock(&spare_counters.lock);
  if (counter == NULL) counter = calloc(1, sizeof *counter);
  if (counter == NULL) {
    (void)fputs("gridcast: out of memory\n", stderr);
    abort();
  }
  return (struct Ticket){counter, atomic_load(&counter->value), handle};
}

/* A handle that the program took from C has no ticket of its own, and is trusted. */
static bool covers(const struct Ticket* ticket, const void* handle) {
  return ticket->counter != NULL && ticket->handle == handle;
}

bool gridcast_fortran_is_stale(const struct Ticket* ticket, const void* handle) {
  return covers(ticket, handle) && atomic_load(&ticket->counter->value) != ticket->value;
}

void gridcast_fortran_void_ticket(struct Ticket* ticket, const void* handle) {
  if (covers(ticket, handle) &&
      atomic_compare_exchange_strong(&ticket->counter->value, &ticket->value, ticket->value + 1)) {
    pthread_mutex_lock(&spare_counters.lock);
    ticket->counter->next_spare = spare_counters.first;
    spare_counters.first = ticket->counter;
    pthread_mutex_unlock(&spare_counters.lock);
  }
  *ticket = (struct Ticket){NULL, 0, NULL};
}

static void say_why(void) {
  fputs(
      "gridcast: a request went out of scope, or was started again, while it was open: wait for "
      "it first, and keep no copy of it\n",
      stderr);
}

/* The routine is freeing its arrays, so nothing may come before the node halts, which is exit()'s
 * first act. ERROR STOP would print a backtrace first. */
void gridcast_fortran_die_of_open_request(void) {
  atexit(say_why);
  exit(EXIT_FAILURE);
}
