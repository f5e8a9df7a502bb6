/* The endings of a C program. script.h has the story, and tools/careless-campaign the arguments. */
#include <err.h>
#include <gridcast/gridcast.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "script.h"

static const char* way;
static Script script;
static gridcast_comm* world;
static int64_t* buffer;
static int64_t static_buffer[2 * kLongestVector];
static _Thread_local int64_t own_buffer[2 * kLongestVector];

static int is(const char* name) { return strcmp(way, name) == 0; }

/* False once this rank is out of the job. */
static int judge(gridcast_status status) {
  const gridcast_ranks members = gridcast_last_outcome()->members;
  if (status == GRIDCAST_OK) script_judge(buffer, members.ranks, members.count);
  return status != GRIDCAST_EVICTED && status != GRIDCAST_ISOLATED;
}

static int sum(void) {
  script_dawdle();
  return judge(gridcast_allreduce(world, buffer, buffer + script.count, script.count, GRIDCAST_I64,
                                  GRIDCAST_SUM));
}

/* Copies would keep the node off the buffers even if exit() failed to. */
static void start_sum(void) {
  const size_t bytes = script.count * sizeof *buffer;
  const gridcast_call call = {GRIDCAST_ALLREDUCE,    GRIDCAST_I64, GRIDCAST_SUM, 0, buffer, bytes,
                              buffer + script.count, bytes};
  gridcast_request* request;
  if (gridcast_start_zero_copy(world, &call, &request) != GRIDCAST_OK) abort();
}

static void last_sum(void) { sum(); }
static void destroy(void) { script_destroy(buffer); }

static void quit(int signal) {
  (void)signal;
  if (strstr(way, "errx")) errx(script.status, "the model has blown up");
  if (is("quick_exit")) quick_exit(script.status);
  exit(script.status);
}

static void* watch(void* nothing) {
  usleep(script.delay);
  quit(0);
  return nothing;
}

/* Returns whether main() is to return. */
static int end(void) {
  pthread_t watchdog;
  if (strstr(way, "watchdog")) {
    pthread_create(&watchdog, NULL, watch, NULL);
  } else if (strstr(way, "signal")) {
    signal(SIGALRM, quit);
    ualarm(script.delay, 0);
  } else if (is("exit_handler")) {
    atexit(start_sum);
    quit(0);
  } else {
    start_sum();
    if (is("return")) return 1;
    atexit(destroy); /* Newer than the call. */
    at_quick_exit(destroy);
    quit(0);
  }
  return 0;
}

int main(int count, char** arguments) {
  int64_t local_buffer[2 * kLongestVector];
  if (count != 4) return 2;
  way = arguments[1];
  const char* const storage = arguments[2];
  buffer = strcmp(storage, "static") == 0  ? static_buffer
           : strcmp(storage, "local") == 0 ? local_buffer
                                           : own_buffer;
  if (gridcast_join(NULL, &world) != GRIDCAST_OK) {
    script_say("quits.not_admitted");
    return 3;
  }
  script = script_begin(atoi(arguments[3]), gridcast_rank(world), gridcast_size(world),
                        gridcast_rejoined(world));
  script_fill(buffer);
  /* A dead frame is no place to write to. The rest of exit() spoils it anyway. */
  if (buffer != local_buffer || !is("return")) atexit(destroy);
  const int sums_at_exit = is("last_call");
  do {
    if (!sums_at_exit && script_ends_now(gridcast_successes(world)) && end()) return script.status;
  } while ((int)gridcast_successes(world) < script.timesteps && sum());
  script_finish();
  for (int handlers = 0; sums_at_exit && handlers < 3; ++handlers) atexit(last_sum);
  exit(0);
}
