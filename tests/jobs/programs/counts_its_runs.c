/* Each job goes on from the count that the one before has left on disk. */
#include <gridcast/gridcast.h>
#include <stdio.h>

int main(void) {
  gridcast_comm* world = NULL;
  int runs = 0;
  const gridcast_state_part state = {"runs", &runs, sizeof runs};
  if (gridcast_join(NULL, &world) != GRIDCAST_OK) return 1;
  const gridcast_status status = gridcast_restore(world, &state, 1);
  if (status != GRIDCAST_OK && status != GRIDCAST_NO_CHECKPOINT) {
    puts(gridcast_last_outcome()->message);
    return 1;
  }
  printf("run %d\n", ++runs);
  return gridcast_save(world, &state, 1) != GRIDCAST_OK || gridcast_flush(world) != GRIDCAST_OK;
}
