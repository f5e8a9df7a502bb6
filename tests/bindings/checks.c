/* The C API from a C program, on a 2x3 grid whose dead nodes are restarted. */
#include <gridcast/gridcast.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define EXPECT(condition) ((condition) ? (void)0 : fail(__LINE__, #condition))
#define EXPECT_OK(call) EXPECT((call) == GRIDCAST_OK)

static gridcast_comm* world;
static int rank;

static void fail(int line, const char* condition) {
  printf("FAILED at line %d: %s: %s\n", line, condition, gridcast_last_outcome()->message);
  exit(1);
}

static int is_only(gridcast_ranks list, int one) { return list.count == 1 && list.ranks[0] == one; }

static void blocks_go_out_and_come_back(void) {
  const size_t counts[6] = {1, 0, 2, 1, 1, 1};
  const int32_t blocks[6] = {1, 2, 3, 4, 5, 6};
  int32_t mine[2];
  int32_t back[6] = {0};
  const size_t count = counts[rank];
  EXPECT_OK(
      gridcast_scatter(world, rank == 1 ? blocks : NULL, mine, count, GRIDCAST_I32, 1, counts));
  EXPECT_OK(gridcast_gather(world, mine, rank == 5 ? back : NULL, count, GRIDCAST_I32, 5, counts));
  EXPECT_OK(gridcast_broadcast(world, back, 6, GRIDCAST_I32, 5));
  EXPECT(memcmp(back, blocks, sizeof back) == 0);

  EXPECT_OK(gridcast_reduce_scatter(world, blocks, mine, 1, GRIDCAST_I32, GRIDCAST_SUM, NULL));
  EXPECT_OK(gridcast_allgather(world, mine, back, 1, GRIDCAST_I32, NULL));
  EXPECT(back[0] == 6 && back[5] == 36);
  EXPECT_OK(
      gridcast_reduce(world, mine, rank == 0 ? back : NULL, 1, GRIDCAST_I32, GRIDCAST_MAX, 0));
  EXPECT(back[0] == (rank == 0 ? 36 : 6));

  const int32_t sides[4] = {rank, rank, rank, rank};
  EXPECT_OK(gridcast_halo(world, sides, back, 1, GRIDCAST_I32));
  EXPECT(back[GRIDCAST_EAST] == rank / 3 * 3 + (rank + 1) % 3);
}

static void masked_or(void* into, const void* from, size_t count, void* mask) {
  for (size_t i = 0; i < count; ++i) {
    ((char*)into)[i] = (char)((((char*)into)[i] | ((const char*)from)[i]) & *(char*)mask);
  }
}

static void a_request_runs_an_operation_of_our_own(void) {
  char mask = 0x1f;
  char bits = (char)(1 << rank);
  const gridcast_call call = {.collective = GRIDCAST_ALLREDUCE,
                              .op = GRIDCAST_CUSTOM,
                              .input = &bits,
                              .input_bytes = 1,
                              .output = &bits,
                              .output_bytes = 1,
                              .combine = masked_or,
                              .context = &mask};
  const uint64_t sequence = gridcast_next_sequence(world);
  gridcast_request* request = NULL;
  EXPECT_OK(gridcast_start_with(world, &call, sizeof mask, 0, &request));
  gridcast_status status = gridcast_test(&request);
  if (status == GRIDCAST_PENDING) status = gridcast_wait(&request);
  EXPECT(status == GRIDCAST_OK && request == NULL && bits == mask);
  EXPECT(gridcast_last_outcome()->sequence == sequence);
  EXPECT(gridcast_wait(&request) == GRIDCAST_INVALID_ARGUMENT);
}

/* The second would read whatever the first had written by then. */
static void a_call_may_not_use_the_output_of_an_open_request(void) {
  int32_t values[3] = {1, 0, 7};
  const gridcast_call call = {
      GRIDCAST_ALLREDUCE, GRIDCAST_I32, GRIDCAST_SUM, 0, &values[0], 4, &values[1], 4};
  gridcast_request* request;
  EXPECT_OK(gridcast_start(world, &call, &request));
  for (int from = 0; from < 2; ++from) {
    EXPECT(gridcast_allreduce(world, &values[from], &values[from + 1], 1, GRIDCAST_I32,
                              GRIDCAST_SUM) == GRIDCAST_REFUSED);
    EXPECT(strstr(gridcast_last_outcome()->reason, "wait for that first") != NULL);
  }
  EXPECT_OK(gridcast_allreduce(world, &values[0], &values[2], 1, GRIDCAST_I32, GRIDCAST_SUM));
  EXPECT(values[1] == 0); /* The request has finished, but writes nothing until it is asked. */
  EXPECT_OK(gridcast_wait(&request));
  EXPECT_OK(gridcast_allreduce(world, &values[1], &values[2], 1, GRIDCAST_I32, GRIDCAST_SUM));
  EXPECT(values[2] == 36);
}

/* Rank 3 makes the wrong call, and the others a barrier. */
#define EXPECT_REFUSAL(call, words) \
  expect_refusal(rank == 3 ? (call) : gridcast_barrier(world), words)

static void expect_refusal(gridcast_status status, const char* words) {
  EXPECT(status == GRIDCAST_REFUSED && is_only(gridcast_last_outcome()->culprits, 3));
  EXPECT(strstr(gridcast_last_outcome()->reason, words) != NULL);
}

static gridcast_status start_and_wait(const gridcast_call* call) {
  gridcast_request* request = NULL;
  EXPECT_OK(gridcast_start(world, call, &request));
  return gridcast_wait(&request);
}

static void wrong_calls_on_one_rank_are_refused_on_all(void) {
  const size_t negative[6] = {1, 1, 1, 1, (size_t)-1, 1};
  const gridcast_call barrier = {.collective = GRIDCAST_BARRIER};
  double x = 1;
  double y = 1;
  gridcast_comm* part = NULL;
  EXPECT_REFUSAL(gridcast_broadcast(world, NULL, 1, GRIDCAST_F64, 0), "NULL");
  EXPECT_REFUSAL(gridcast_broadcast(world, &x, (size_t)-1, GRIDCAST_F64, 0), "negative");
  EXPECT_REFUSAL(gridcast_allgather(world, &x, &y, 1, GRIDCAST_F64, negative), "negative");
  EXPECT_REFUSAL(gridcast_broadcast(world, &x, 1, GRIDCAST_F64, 6), "root 6");
  EXPECT_REFUSAL(gridcast_broadcast(world, &x, 1, (gridcast_type)9, 0), "gridcast_type");
  EXPECT_REFUSAL(gridcast_broadcast(world, &x, 1, (gridcast_type)255, 0), "gridcast_type");
  EXPECT_REFUSAL(gridcast_allreduce(world, &x, &x, 1, GRIDCAST_F64, GRIDCAST_CUSTOM), "function");
  EXPECT_REFUSAL(gridcast_allreduce(world, &x, &y, 1, GRIDCAST_F64, (gridcast_op)6), "gridcast_op");
  EXPECT(x == 1 && y == (rank == 3 ? 0 : 1));
  EXPECT_REFUSAL(gridcast_run(world, NULL), "the call");
  EXPECT_REFUSAL(start_and_wait(NULL), "the call");
  EXPECT_REFUSAL(gridcast_start(world, &barrier, NULL), "the request");
  EXPECT_REFUSAL(gridcast_split_rows(world, NULL, &part), "the name");
  EXPECT_REFUSAL(gridcast_duplicate(world, "twin", NULL), "the result");
  EXPECT_REFUSAL(gridcast_refuse(world, &barrier, "our own", NULL), "our own");
  EXPECT(gridcast_barrier(NULL) == GRIDCAST_INVALID_ARGUMENT);
  EXPECT_OK(gridcast_barrier(world));
}

static void a_mismatch_names_the_culprit(void) {
  double x = 0;
  EXPECT(gridcast_broadcast(world, &x, 1, GRIDCAST_F64, rank == 2) == GRIDCAST_MISMATCH);
  EXPECT(is_only(gridcast_last_outcome()->culprits, 2));
}

static void keep(void* into, const void* from, size_t count, void* context) {
  (void)into, (void)from, (void)count, (void)context;
}

static void different_functions_are_a_mismatch(void) {
  char mask = 0;
  char bits = 0;
  gridcast_call call = {.collective = GRIDCAST_ALLREDUCE,
                        .op = GRIDCAST_CUSTOM,
                        .input = &bits,
                        .input_bytes = 1,
                        .output = &bits,
                        .output_bytes = 1,
                        .combine = rank == 2 ? keep : masked_or,
                        .context = &mask};
  EXPECT(gridcast_run(world, &call) == GRIDCAST_MISMATCH);
  EXPECT(is_only(gridcast_last_outcome()->culprits, 2));
  call.signature = "alike on zeros";
  EXPECT_OK(gridcast_run(world, &call));
}

static void wait_until_all_are_here(void) {
  while (gridcast_barrier(world) != GRIDCAST_OK || gridcast_last_outcome()->members.count < 6) {
    const gridcast_outcome* last = gridcast_last_outcome();
    EXPECT(last->status == GRIDCAST_OK || is_only(last->came, 4));
  }
}

static void a_path_finds_a_split_until_it_is_closed(gridcast_comm* row) {
  gridcast_comm* found = NULL;
  EXPECT_OK(gridcast_leave(row));
  EXPECT(gridcast_barrier(row) == GRIDCAST_INVALID_ARGUMENT);
  EXPECT_OK(gridcast_reopen(world, "rows", &found));
  EXPECT(found == NULL);
  EXPECT_OK(gridcast_reopen(world, "rows/copy", &found));
  EXPECT(found != NULL && gridcast_size(found) == 3);
  gridcast_free(found);
}

int main(void) {
  const char* const settings[] = {"log", "off", NULL};
  EXPECT_OK(gridcast_join(settings, &world));
  rank = gridcast_rank(world);
  gridcast_comm* row = NULL;
  gridcast_comm* copy = NULL;
  if (gridcast_rejoined(world)) {
    EXPECT_OK(gridcast_reopen(world, "rows", &row));
  } else {
    blocks_go_out_and_come_back();
    a_request_runs_an_operation_of_our_own();
    a_call_may_not_use_the_output_of_an_open_request();
    wrong_calls_on_one_rank_are_refused_on_all();
    a_mismatch_names_the_culprit();
    different_functions_are_a_mismatch();
    EXPECT_OK(gridcast_split_rows(world, "rows", &row));
    EXPECT_OK(gridcast_duplicate(row, "copy", &copy));
    if (rank == 4) raise(SIGKILL);
    EXPECT(gridcast_barrier(world) == GRIDCAST_MEMBERSHIP_CHANGED);
    EXPECT(is_only(gridcast_last_outcome()->left, 4));
  }
  wait_until_all_are_here();
  gridcast_place place;
  EXPECT_OK(gridcast_locate(row, 2, &place));
  EXPECT(place.row == rank / 3 && place.column == 2 && gridcast_size(row) == 3);
  a_path_finds_a_split_until_it_is_closed(row);
  EXPECT_OK(gridcast_leave(world));
  EXPECT(gridcast_barrier(world) == GRIDCAST_EVICTED);
  gridcast_free(copy);
  gridcast_free(row);
  gridcast_free(world);
  puts("passed");
}
