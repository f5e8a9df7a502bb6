/* As timesteps.cpp, in C. */
#include <gridcast/gridcast.h>
#include <stdio.h>
#include <unistd.h>

static gridcast_comm* world;
static int step, value;
static const gridcast_state_part kState[] = {{"step", &step, sizeof step},
                                             {"value", &value, sizeof value}};

static void say(const char* word, int number) {
  if (gridcast_rank(world) == 0) printf("%s %d.\n", word, number);
  (void)fflush(stdout);
}

static void begin(void* context) {
  (void)context;
  value = gridcast_rank(world);
}

static gridcast_status work(void* context) {
  (void)context;
  say("from", step);
  for (; step < 12; ++step) {
    if (step == 6) say("holds", step);
    while (step == 6 && access("hold", F_OK) == 0) usleep(5000);
    const int declares = step % 2 == 0 || (step < 11 && access("declare", F_OK) == 0);
    gridcast_status status =
        gridcast_begin_timestep(world, kState, 2, declares ? GRIDCAST_REPLAYABLE : 0);
    if (gridcast_last_outcome()->saved) say("saved", step);
    if (status == GRIDCAST_OK && step == 2 && gridcast_finish(world) == GRIDCAST_REFUSED)
      say("refused", step);
    int total = 0;
    if (status == GRIDCAST_OK)
      status = gridcast_allreduce(world, &value, &total, 1, GRIDCAST_I32, GRIDCAST_SUM);
    if (status != GRIDCAST_OK) return status;
    value = (3 * value + total + step) % 100003;
  }
  say("result", value);
  return GRIDCAST_OK;
}

int main(void) {
  if (gridcast_join(NULL, &world) != GRIDCAST_OK) return 1;
  const gridcast_status end = gridcast_survive(world, kState, 2, begin, work, NULL);
  gridcast_free(world);
  return end == GRIDCAST_OK || end == GRIDCAST_STOPPED || end == GRIDCAST_MOVED ? 0 : 1;
}
