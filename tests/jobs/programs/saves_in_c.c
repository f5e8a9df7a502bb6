/* Rank 1 has too little memory for a second save, and rank 2 then dies. */
#define _POSIX_C_SOURCE 200809L /* NOLINT(bugprone-reserved-identifier) */
#include <gridcast/gridcast.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

#define EXPECT(truth) ((truth) ? (void)0 : (printf("FAILED: %s\n", #truth), gridcast_abort(1)))

static char field[80 << 20];
static int step;
static const gridcast_state_part kState[] = {{"step", &step, sizeof step}, {"field", field, 1000}};

static void save_and_fail_to(gridcast_comm* world, int rank) {
  gridcast_request* request = NULL;
  EXPECT(gridcast_restore(world, kState, 2) == GRIDCAST_NO_CHECKPOINT);
  EXPECT(gridcast_start_over(world, kState, 2) == GRIDCAST_OK);
  step = 100 + rank;
  EXPECT(gridcast_start_save(world, kState, 2, &request) == GRIDCAST_OK);
  step = -1;
  EXPECT(gridcast_wait(&request) == GRIDCAST_OK);
  EXPECT(gridcast_last_outcome()->collective == GRIDCAST_SAVE);
  EXPECT(gridcast_save(world, rank == 3 ? NULL : kState, 2) == GRIDCAST_REFUSED);
  EXPECT(gridcast_start_save(world, kState, 2, NULL) == GRIDCAST_REFUSED);

  struct rlimit usual;
  getrlimit(RLIMIT_AS, &usual);
  const struct rlimit none_to_spare = {1, usual.rlim_max};
  const gridcast_state_part large = {"field", field, rank == 1 ? sizeof field : 1};
  if (rank == 1) setrlimit(RLIMIT_AS, &none_to_spare);
  const gridcast_status status = gridcast_save(world, &large, 1);
  setrlimit(RLIMIT_AS, &usual);
  EXPECT(status == GRIDCAST_REFUSED &&
         strcmp(gridcast_last_outcome()->reason, "out of memory") == 0);
}

int main(void) {
  gridcast_comm* world = NULL;
  EXPECT(gridcast_join(NULL, &world) == GRIDCAST_OK);
  const int rank = gridcast_rank(world);
  if (!gridcast_rejoined(world)) {
    save_and_fail_to(world, rank);
    if (rank == 2) raise(SIGKILL);
  }
  EXPECT(gridcast_barrier(world) == GRIDCAST_RESTORE_NEEDED);
  EXPECT(gridcast_restore(world, kState, 2) == GRIDCAST_OK && step == 100 + rank);
  EXPECT(gridcast_save(world, kState, 2) == GRIDCAST_OK);
  puts("passed");
  return 0;
}
