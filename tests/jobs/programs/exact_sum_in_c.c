/* Rank r gives r + 1 ones between two values that would swallow them. */
#include <gridcast/gridcast.h>
#include <stdio.h>

int main(void) {
  gridcast_comm* world = NULL;
  if (gridcast_join(NULL, &world) != GRIDCAST_OK) return 1;
  const double values[] = {1e300, 1, -1e300, 1};
  double total = 0;
  if (gridcast_exact_sum(world, values, 3 + gridcast_rank(world), &total) != GRIDCAST_OK) return 1;
  printf("total %g\n", total);
  if (gridcast_exact_sum(world, values, 3, NULL) == GRIDCAST_REFUSED) puts("refused");
  gridcast_free(world);
  return 0;
}
