/* Exchanges and all-to-alls through the C API, on 12 ranks. */
#include <gridcast/gridcast.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { RANKS = 12 };

static void expect(int holds, const char* what) {
  if (holds) return;
  printf("FAILED: expected %s: %s\n", what, gridcast_last_outcome()->message);
  exit(1);
}

static void exchanges(gridcast_comm* world, int rank) {
  const int before = (rank + RANKS - 5) % RANKS;
  const gridcast_peer_count sends[] = {{(rank + 5) % RANKS, 2}, {rank, 1}};
  gridcast_peer_count receives[] = {{rank, 1}, {before, 2}};
  gridcast_pattern ring = {"ring", sends, 2, receives, 2};
  const double out[] = {rank, rank + 0.5, -rank};
  double in[3] = {0};
  expect(gridcast_exchange(world, &ring, out, in, GRIDCAST_F64) == GRIDCAST_OK, "a success");
  expect(in[0] == -rank && in[1] == before && in[2] == before + 0.5, "both messages");

  double again[3] = {0};
  const gridcast_call call = {.collective = GRIDCAST_EXCHANGE,
                              .type = GRIDCAST_F64,
                              .input = out,
                              .input_bytes = sizeof out,
                              .output = again,
                              .output_bytes = sizeof again,
                              .pattern = &ring};
  gridcast_request* request = NULL;
  expect(gridcast_start(world, &call, &request) == GRIDCAST_OK, "a start");
  expect(gridcast_wait(&request) == GRIDCAST_OK && again[2] == in[2], "the same from a request");

  ring.name = NULL;
  if (rank == 7) receives[1].count = 1;
  expect(gridcast_exchange(world, &ring, out, in, GRIDCAST_F64) == GRIDCAST_MISMATCH, "a mismatch");
  const gridcast_outcome* last = gridcast_last_outcome();
  expect(last->collective == GRIDCAST_EXCHANGE && last->culprits.count == 2 &&
             last->culprits.ranks[0] == 2 && last->culprits.ranks[1] == 7 && in[1] == 0,
         "both peers to be named");
  expect(gridcast_exchange(world, rank == 3 ? NULL : &ring, out, in, GRIDCAST_F64) ==
                 GRIDCAST_REFUSED &&
             strcmp(gridcast_last_outcome()->reason, "the pattern is NULL") == 0,
         "a refusal");
}

static void alltoalls(gridcast_comm* world, int rank) {
  int out[RANKS];
  int in[RANKS];
  size_t to_lower[RANKS];
  size_t from_higher[RANKS];
  for (int peer = 0; peer < RANKS; ++peer) {
    out[peer] = 100 * rank + peer;
    to_lower[peer] = peer < rank;
    from_higher[peer] = peer > rank;
  }
  expect(gridcast_alltoall(world, out, in, 1, GRIDCAST_I32) == GRIDCAST_OK, "an alltoall");
  for (int peer = 0; peer < RANKS; ++peer) expect(in[peer] == 100 * peer + rank, "each block");
  expect(gridcast_alltoallv(world, out, to_lower, in, from_higher, GRIDCAST_I32) == GRIDCAST_OK,
         "an alltoallv");
  for (int peer = rank + 1; peer < RANKS; ++peer)
    expect(in[peer - rank - 1] == 100 * peer + rank, "each uneven block");
  expect(gridcast_alltoallv(world, out, to_lower, in, NULL, GRIDCAST_I32) == GRIDCAST_REFUSED,
         "a refusal with no counts");
}

int main(void) {
  gridcast_comm* world = NULL;
  expect(gridcast_join(NULL, &world) == GRIDCAST_OK, "to join");
  exchanges(world, gridcast_rank(world));
  alltoalls(world, gridcast_rank(world));
  puts("passed");
  gridcast_free(world);
  return 0;
}
