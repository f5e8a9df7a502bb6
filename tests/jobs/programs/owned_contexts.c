/* usage: owned_contexts SCENE. Each scene is a function below, and prints what is wrong. */
#include <gridcast/gridcast.h>
#include <pthread.h>
#include <stdalign.h>
#include <stdio.h>
#include <string.h>

#define EXPECT(holds) ((holds) ? 0 : printf("WRONG in line %d\n", __LINE__))

static gridcast_comm* world;
static gridcast_comm* other;
static int64_t mine;
static int64_t total;

static void add(void* into, const void* from, size_t one, void* weight) {
  EXPECT(one == 1 && (uintptr_t)weight % 64 == 0);
  *(int64_t*)into += *(const int64_t*)from * (weight ? *(const int64_t*)weight : 1);
}

static gridcast_call sum_with(void* context) {
  mine = 1;
  total = -1;
  return (gridcast_call){.collective = GRIDCAST_ALLREDUCE,
                         .type = GRIDCAST_I64,
                         .op = GRIDCAST_CUSTOM,
                         .input = &mine,
                         .input_bytes = sizeof mine,
                         .output = &total,
                         .output_bytes = sizeof total,
                         .combine = add,
                         .context = context};
}

/* The sum waits behind a barrier, which rank 0 joins only once the others have cleared `spoiled`.
 */
static gridcast_status start(gridcast_call call, size_t context_bytes, unsigned flags,
                             int64_t* spoiled) {
  gridcast_request* gate = NULL;
  gridcast_request* request = NULL;
  if (gridcast_rank(world) == 0) EXPECT(gridcast_barrier(other) == GRIDCAST_OK);
  EXPECT(gridcast_start(world, &(gridcast_call){.collective = GRIDCAST_BARRIER}, &gate) ==
         GRIDCAST_OK);
  EXPECT(gridcast_start_with(world, &call, context_bytes, flags, &request) == GRIDCAST_OK);
  if (gridcast_rank(world) != 0) {
    if (spoiled) *spoiled = 0;
    EXPECT(gridcast_barrier(other) == GRIDCAST_OK);
  }
  EXPECT(gridcast_wait(&gate) == GRIDCAST_OK);
  return gridcast_wait(&request);
}

static int is_sum(gridcast_status status) {
  return status == GRIDCAST_OK && total == gridcast_size(world);
}

static int is_refusal(gridcast_status status, const char* words) {
  return status == GRIDCAST_REFUSED && total == 0 && strstr(gridcast_last_outcome()->reason, words);
}

static void accepted(void) {
  alignas(64) int64_t weight = 1;
  const gridcast_call call = sum_with(&weight);
  EXPECT(is_sum(gridcast_run(world, &call)));
  EXPECT(is_sum(start(sum_with(NULL), 0, 0, NULL)));
  EXPECT(is_sum(start(sum_with(&weight), 0, GRIDCAST_BORROWS, NULL)));
  for (unsigned flags = 0; flags <= GRIDCAST_ZERO_COPY; ++flags) {
    weight = 1;
    EXPECT(is_sum(start(sum_with(&weight), sizeof weight, flags, &weight)));
  }
}

static void refused(void) {
  alignas(64) int64_t weight = 1;
  for (int zero_copy = 0; zero_copy <= 1; ++zero_copy) {
    const gridcast_call call = sum_with(gridcast_rank(world) == 1 ? &weight : NULL);
    gridcast_request* request = NULL;
    EXPECT((zero_copy ? gridcast_start_zero_copy : gridcast_start)(world, &call, &request) ==
           GRIDCAST_OK);
    EXPECT(is_refusal(gridcast_wait(&request), "gridcast_start_with() the size of the context"));
    const gridcast_ranks culprits = gridcast_last_outcome()->culprits;
    EXPECT(culprits.count == 1 && culprits.ranks[0] == 1);
  }
  EXPECT(is_refusal(start(sum_with(NULL), sizeof weight, 0, NULL), "the context is NULL"));
  EXPECT(is_refusal(start(sum_with(&weight), -1, 0, NULL), "negative"));
  EXPECT(is_refusal(start(sum_with(&weight), sizeof weight, 4, NULL), "flags"));
  EXPECT(is_sum(start(sum_with(NULL), 0, 0, NULL)));
}

static void* on_a_thread(void* nothing) {
  alignas(64) int64_t weight = 1;
  gridcast_call call = sum_with(&weight);
  EXPECT(is_refusal(gridcast_run(world, &call), "gridcast_run_with()"));
  EXPECT(is_sum(gridcast_run_with(world, &call, sizeof weight, 0)));
  call = sum_with(&weight);
  EXPECT(is_sum(gridcast_run_with(world, &call, 0, GRIDCAST_BORROWS)));
  call = sum_with(NULL);
  EXPECT(is_sum(gridcast_run(world, &call)));
  return nothing;
}

static void threads(void) {
  pthread_t thread = 0;
  EXPECT(pthread_create(&thread, NULL, on_a_thread, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

/* Only a request that has not copied its input can see it change, which no real program should do.
 * A local rank copies a short one in any case. */
static int64_t long_sum_of_spoiled(unsigned flags) {
  static int64_t ones[10000];
  static int64_t totals[10000];
  ones[0] = 1;
  const gridcast_call call = {.collective = GRIDCAST_ALLREDUCE,
                              .type = GRIDCAST_I64,
                              .op = GRIDCAST_SUM,
                              .input = ones,
                              .input_bytes = sizeof ones,
                              .output = totals,
                              .output_bytes = sizeof totals};
  return start(call, 0, flags, ones) == GRIDCAST_OK ? totals[0] : -1;
}

static void declined_copies(void) {
  EXPECT(long_sum_of_spoiled(GRIDCAST_ZERO_COPY) == 1);
  EXPECT(gridcast_set_zero_copy(world, 1) == GRIDCAST_OK);
  EXPECT(long_sum_of_spoiled(0) == 1);
  EXPECT(gridcast_set_zero_copy(world, 0) == GRIDCAST_OK);
  EXPECT(long_sum_of_spoiled(0) == gridcast_size(world));
  EXPECT(gridcast_set_zero_copy(NULL, 1) == GRIDCAST_INVALID_ARGUMENT);
}

int main(int count, char** arguments) {
  if (count != 2 || gridcast_join(NULL, &world) != GRIDCAST_OK ||
      gridcast_duplicate(world, "other", &other) != GRIDCAST_OK) {
    return 2;
  }
  if (strcmp(arguments[1], "accepted") == 0) {
    accepted();
  } else if (strcmp(arguments[1], "refused") == 0) {
    refused();
  } else if (strcmp(arguments[1], "threads") == 0) {
    threads();
  } else {
    declined_copies();
  }
  puts("done");
}
