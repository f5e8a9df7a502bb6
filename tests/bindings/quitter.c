/* The last rank frees its communicator and fails. Otherwise as quitter.cpp. */
#include <gridcast/gridcast.h>
#include <stdio.h>

int main(void) {
  gridcast_comm* world;
  if (gridcast_join(NULL, &world) != GRIDCAST_OK || gridcast_barrier(world) != GRIDCAST_OK)
    return 1;
  const int quits = gridcast_rank(world) == gridcast_size(world) - 1;
  if (!quits) {
    gridcast_status status;
    do {
      status = gridcast_barrier(world);
    } while (status == GRIDCAST_MEMBERSHIP_CHANGED);
    if (status == GRIDCAST_OK) printf("%zu met\n", gridcast_last_outcome()->members.count);
  }
  gridcast_free(world);
  return quits ? 3 : 0;
}
