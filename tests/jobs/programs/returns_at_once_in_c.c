/* `work` returns its first failure, with a receive and two batches open. The last of three ranks
 * dies once. */
#include <gridcast/gridcast.h>
#include <signal.h>
#include <stdio.h>

#define TRY(call)                             \
  do {                                        \
    const gridcast_status status = (call);    \
    if (status != GRIDCAST_OK) return status; \
  } while (0)

static gridcast_comm* world;
static int step;
static const gridcast_state_part kState = {"step", &step, sizeof step};

static void begin(void* unused) { (void)unused; }

static gridcast_status work(void* unused) {
  (void)unused;
  static int word;
  gridcast_comm* inner = NULL;
  gridcast_request* coming = NULL;
  TRY(gridcast_begin_timestep(world, &kState, 1, 0));
  TRY(gridcast_duplicate(world, "inner", &inner));
  TRY(gridcast_start_receive(world, &word, sizeof word, GRIDCAST_ANY_RANK, 0, &coming));
  TRY(gridcast_begin_batch(world));
  TRY(gridcast_begin_batch(inner));
  TRY(gridcast_barrier(inner));
  if (gridcast_rank(world) == 2 && !gridcast_rejoined(world)) (void)raise(SIGKILL);
  TRY(gridcast_barrier(inner));
  TRY(gridcast_end_batch(inner));
  TRY(gridcast_end_batch(world));
  return gridcast_cancel(&coming) ? GRIDCAST_OK : GRIDCAST_REFUSED;
}

int main(void) {
  if (gridcast_join(NULL, &world) || gridcast_survive(world, &kState, 1, begin, work, NULL))
    return 1;
  puts("passed.");
  return 0;
}
