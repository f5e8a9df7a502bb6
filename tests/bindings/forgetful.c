/* Ends well without freeing its communicator. Its exit handler, which is older, still uses it. */
#include <gridcast/gridcast.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static gridcast_comm* world;

static void last_barrier(void) { puts(gridcast_barrier(world) == GRIDCAST_OK ? "met" : "failed"); }

static void linger(void) { usleep(200 * 1000); }

int main(void) {
  if (atoi(getenv("GRIDCAST_RANK")) == 0) atexit(linger);
  atexit(last_barrier);
  return gridcast_join(NULL, &world);
}
