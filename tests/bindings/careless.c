/* As careless.cpp. */
#include <gridcast/gridcast.h>

int main(void) {
  const gridcast_call barrier = {.collective = GRIDCAST_BARRIER};
  gridcast_comm* world = NULL;
  gridcast_comm* part = NULL;
  gridcast_request* request = NULL;
  double x = 0;
  gridcast_join(NULL, &world);                                      /* warning */
  gridcast_allreduce(world, &x, &x, 1, GRIDCAST_F64, GRIDCAST_SUM); /* warning */
  gridcast_refuse(world, &barrier, "dropped call", NULL);           /* warning */
  gridcast_refuse(world, &barrier, "dropped wait", &request);       /* warning */
  gridcast_wait(&request);                                          /* warning */
  if (gridcast_refuse(world, &barrier, "seen", NULL) == GRIDCAST_OK) return 1;
  if (gridcast_last_outcome()->status != GRIDCAST_REFUSED) return 1;
  gridcast_duplicate(world, gridcast_rank(world) == 0 ? "a" : "b", &part); /* warning */
  gridcast_free(world);
  return 0;
}
