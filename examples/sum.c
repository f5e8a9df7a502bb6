/* gridcast run --grid 2x3 -- build/examples/sum_c */
#include <gridcast/gridcast.h>
#include <stdio.h>

int main(void) {
  gridcast_comm* world;
  if (gridcast_join(NULL, &world) != GRIDCAST_OK) {
    fprintf(stderr, "%s\n", gridcast_last_outcome()->message);
    return 1;
  }
  const double mine = gridcast_rank(world) + 1;
  double total;
  gridcast_status status;
  do { /* If a node dies, sum again over those that are left. */
    status = gridcast_allreduce(world, &mine, &total, 1, GRIDCAST_F64, GRIDCAST_SUM);
  } while (status == GRIDCAST_MEMBERSHIP_CHANGED);

  const gridcast_outcome* sum = gridcast_last_outcome();
  if (status != GRIDCAST_OK) {
    fprintf(stderr, "%s\n", sum->message);
  } else if (gridcast_rank(world) == sum->members.ranks[0]) {
    printf("%zu ranks sum to %g\n", sum->members.count, total);
  }
  gridcast_free(world);
  return status != GRIDCAST_OK;
}
