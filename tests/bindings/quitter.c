/* The last rank frees its communicator and fails. With an argument, it first frees a request that
 * is open. Otherwise as quitter.cpp. */
#include <gridcast/gridcast.h>
#include <stdio.h>

int main(int count, char** arguments) {
  (void)arguments;
  gridcast_comm* world;
  gridcast_comm* later;
  if (gridcast_join(NULL, &world) != GRIDCAST_OK ||
      gridcast_duplicate(world, "later", &later) != GRIDCAST_OK ||
      gridcast_barrier(world) != GRIDCAST_OK)
    return 1;
  const int quits = gridcast_rank(world) == gridcast_size(world) - 1;
  if (quits && count > 1) {
    const gridcast_call barrier = {.collective = GRIDCAST_BARRIER};
    gridcast_request* request;
    if (gridcast_start(later, &barrier, &request) != GRIDCAST_OK) return 1;
    gridcast_request_free(&request);
    if (request != NULL || gridcast_barrier(world) != GRIDCAST_EVICTED) return 1;
  }
  if (!quits) {
    gridcast_status status;
    do {
      status = gridcast_barrier(world);
    } while (status == GRIDCAST_MEMBERSHIP_CHANGED);
    if (status == GRIDCAST_OK) printf("%zu met\n", gridcast_last_outcome()->members.count);
  }
  gridcast_free(later);
  gridcast_free(world);
  return quits ? 3 : 0;
}
