/* The last of three ranks meets an error inside a batch, frees its communicator and ends with 3. */
#include <gridcast/gridcast.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  gridcast_comm* world = NULL;
  if (gridcast_join(NULL, &world) || gridcast_begin_batch(world)) return 1;
  gridcast_status status = gridcast_barrier(world);
  if (gridcast_rank(world) == 2) {
    gridcast_free(world);
    usleep(300000);
    return 3;
  }
  if (status == GRIDCAST_OK) status = gridcast_barrier(world);
  if (status != gridcast_end_batch(world) || status != GRIDCAST_MEMBERSHIP_CHANGED) return 1;
  if (gridcast_barrier(world)) return 1;
  puts("passed.");
  return 0;
}
