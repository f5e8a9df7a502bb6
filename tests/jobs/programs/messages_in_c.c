/* Messages between ranks 0 and 2, of which the last then dies. For messages_test.py. */
#include <gridcast/gridcast.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

#define CHECK(condition) \
  ((condition) ? (void)0 : (fprintf(stderr, "line %d fails\n", __LINE__), gridcast_abort(3)))

static double field[100000];

static void give(gridcast_comm* world) {
  gridcast_request* request = NULL;
  const gridcast_message wide = {
      .peer = 0, .tag = 0xff00000000000007, .note = 9, .flags = GRIDCAST_WAITS_FOR_MATCH};
  field[99999] = 2.5;
  CHECK(gridcast_start_send(world, field, sizeof field, 0, 1, &request) == GRIDCAST_OK);
  field[99999] = 0;
  CHECK(!gridcast_cancel(&request));
  CHECK(gridcast_send(world, "abc", 4, 0, 2) == GRIDCAST_OK);
  CHECK(gridcast_send(world, "too long", 9, 0, 3) == GRIDCAST_OK);
  CHECK(gridcast_wait(&request) == GRIDCAST_OK);
  CHECK(gridcast_send_with(world, &wide, NULL) == GRIDCAST_OK);
}

static void take(gridcast_comm* world) {
  gridcast_request* request = NULL;
  char word[8] = "";
  const gridcast_message masked = {.peer = 2, .tag = 7, .ignored = 0xff00000000000000};
  const gridcast_message any = {.peer = 2, .tag = GRIDCAST_ANY_TAG, .flags = GRIDCAST_ONLY_PROBES};
  CHECK(gridcast_probe(world, GRIDCAST_ANY_RANK, GRIDCAST_ANY_TAG) == GRIDCAST_OK);
  CHECK(gridcast_receive_with(world, &any, &request) == 0 && gridcast_test(&request) == 0);
  CHECK(gridcast_last_envelope().peer == 2 && gridcast_last_envelope().bytes == sizeof field);
  CHECK(gridcast_receive(world, word, sizeof word, 2, 2) == GRIDCAST_OK);
  CHECK(gridcast_receive(world, word, sizeof word, 2, 3) == GRIDCAST_REFUSED);
  CHECK(gridcast_last_envelope().bytes == 9 && strcmp(word, "abc") == 0);
  CHECK(gridcast_last_outcome()->collective == GRIDCAST_RECEIVE);
  CHECK(gridcast_start_receive(world, field, sizeof field, 2, GRIDCAST_ANY_TAG, &request) == 0);
  CHECK(gridcast_wait(&request) == GRIDCAST_OK && field[99999] == 2.5);
  CHECK(gridcast_receive_with(world, &masked, NULL) == GRIDCAST_OK);
  CHECK(gridcast_last_envelope().note == 9);
  CHECK(gridcast_start_receive(world, word, sizeof word, 1, 0, &request) == GRIDCAST_OK);
  CHECK(gridcast_test(&request) == GRIDCAST_PENDING && gridcast_cancel(&request) && !request);
  CHECK(gridcast_send(world, NULL, 1, 1, 0) == GRIDCAST_REFUSED);
  CHECK(gridcast_send(world, word, (size_t)-1, 1, 0) == GRIDCAST_REFUSED);
  CHECK(gridcast_start_send(world, word, 1, 1, 0, NULL) == GRIDCAST_REFUSED);
  CHECK(gridcast_send_with(world, NULL, NULL) == GRIDCAST_INVALID_ARGUMENT);
}

int main(void) {
  gridcast_comm* world = NULL;
  int number = 0;
  CHECK(gridcast_join(NULL, &world) == GRIDCAST_OK);
  const int rank = gridcast_rank(world);
  number = 7;
  CHECK(gridcast_allreduce(world, NULL, &number, 1, GRIDCAST_I32, GRIDCAST_SUM) ==
        GRIDCAST_REFUSED);
  CHECK(number == 0);
  if (rank == 0) take(world);
  if (rank == 2) give(world);
  CHECK(gridcast_barrier(world) == GRIDCAST_OK);
  if (rank == 2) raise(SIGKILL);
  CHECK(gridcast_receive(world, &number, sizeof number, 2, 0) == GRIDCAST_MEMBERSHIP_CHANGED);
  CHECK(gridcast_last_outcome()->left.count == 1);
  CHECK(gridcast_barrier(world) == GRIDCAST_MEMBERSHIP_CHANGED);
  CHECK(gridcast_send(world, &rank, sizeof rank, 1 - rank, 0) == GRIDCAST_OK);
  CHECK(gridcast_receive(world, &number, sizeof number, 1 - rank, 0) == 0 && number == 1 - rank);
  CHECK(gridcast_receive(world, &number, sizeof number, 2, 0) == GRIDCAST_MISMATCH);
  puts("passed.");
  gridcast_free(world);
}
