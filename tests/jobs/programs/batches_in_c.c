/* Batches that succeed and fail. With an argument, rank 1 exits inside one instead. */
#include <gridcast/gridcast.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>

#define EXPECT(truth) ((truth) ? (void)0 : (printf("FAILED: %s\n", #truth), gridcast_abort(1)))

static gridcast_status count_ranks(gridcast_comm* comm, size_t count) {
  double values[2] = {1, 1};
  const gridcast_status status =
      gridcast_allreduce(comm, values, values, count, GRIDCAST_F64, GRIDCAST_SUM);
  EXPECT(values[0] == (status == GRIDCAST_OK ? gridcast_size(comm) : 1));
  return status;
}

static bool is_provisional = false;

static void* count_on_a_worker(void* comm) {
  EXPECT(count_ranks(comm, 1) == GRIDCAST_OK);
  is_provisional = gridcast_last_outcome()->provisional;
  return NULL;
}

static void claim_a_workers_call(gridcast_comm* world, gridcast_comm* other) {
  EXPECT(gridcast_claim_for_batch(world, other) == GRIDCAST_INVALID_ARGUMENT);
  for (int claims = 1; claims >= 0; --claims) {
    pthread_t worker = 0;
    EXPECT(gridcast_begin_batch(world) == GRIDCAST_OK);
    if (claims) EXPECT(gridcast_claim_for_batch(world, other) == GRIDCAST_OK);
    EXPECT(pthread_create(&worker, NULL, count_on_a_worker, other) == 0);
    EXPECT(pthread_join(worker, NULL) == 0 && is_provisional == claims);
    EXPECT(gridcast_end_batch(world) == GRIDCAST_OK);
  }
}

int main(int count, char** arguments) {
  gridcast_comm* world = NULL;
  gridcast_comm* twin = NULL;
  (void)arguments;
  EXPECT(gridcast_join(NULL, &world) == GRIDCAST_OK);
  const int rank = gridcast_rank(world);
  EXPECT(gridcast_end_batch(world) == GRIDCAST_INVALID_ARGUMENT);
  EXPECT(gridcast_begin_batch(world) == GRIDCAST_OK);
  EXPECT(gridcast_begin_batch(world) == GRIDCAST_INVALID_ARGUMENT);
  EXPECT(count_ranks(world, 1) == GRIDCAST_OK && gridcast_last_outcome()->provisional);
  if (count > 1) {
    if (rank == 1) return 0;
    EXPECT(gridcast_end_batch(world) == GRIDCAST_REFUSED);
    puts(gridcast_last_outcome()->reason);
    return 0;
  }
  for (int call = 0; call < 300; ++call) EXPECT(count_ranks(world, 2) == GRIDCAST_OK);
  EXPECT(gridcast_end_batch(world) == GRIDCAST_OK && !gridcast_last_outcome()->provisional);
  EXPECT(gridcast_last_outcome()->collective == GRIDCAST_BATCH && gridcast_successes(world) == 1);

  EXPECT(gridcast_begin_batch(world) == GRIDCAST_OK);
  EXPECT(count_ranks(world, rank == 3 ? 2 : 1) == GRIDCAST_MISMATCH);
  EXPECT(count_ranks(world, 1) == GRIDCAST_MISMATCH);
  EXPECT((rank == 0 ? gridcast_abandon_batch : gridcast_end_batch)(world) == GRIDCAST_MISMATCH);
  EXPECT(gridcast_last_outcome()->culprits.ranks[0] == 3);

  EXPECT(gridcast_duplicate(world, "twin", &twin) == GRIDCAST_OK);
  claim_a_workers_call(world, twin);
  EXPECT(gridcast_begin_batch(twin) == GRIDCAST_OK);
  if (rank != 5) {
    EXPECT(gridcast_end_batch(twin) == GRIDCAST_REFUSED);
    EXPECT(strstr(gridcast_last_outcome()->reason, "abandoned") != NULL);
  }
  gridcast_free(twin);
  EXPECT(count_ranks(world, 1) == GRIDCAST_OK);
  puts("passed");
  return 0;
}
