/* A handle is freed with its batch open, in which the last rank has died. */
#include <gridcast/gridcast.h>
#include <signal.h>
#include <stdio.h>

int main(void) {
  gridcast_comm* world = NULL;
  gridcast_comm* kept = NULL;
  gridcast_comm* freed = NULL;
  if (gridcast_join(NULL, &world) || gridcast_duplicate(world, "all", &kept) ||
      gridcast_reopen(world, "all", &freed) || gridcast_begin_batch(freed))
    return 2;
  if (gridcast_rank(world) == gridcast_size(world) - 1) raise(SIGKILL);
  if (gridcast_barrier(world) != GRIDCAST_MEMBERSHIP_CHANGED) return 2;
  gridcast_free(freed);
  if (gridcast_barrier(kept) == GRIDCAST_MEMBERSHIP_CHANGED &&
      gridcast_last_outcome()->left.count == 2 && gridcast_barrier(kept) == GRIDCAST_OK)
    puts("passed");
}
