/* The ledger's client in C. ../ledger/record.py says what it does and what it prints.
 *
 * usage: [LEDGER_REST_US=N] ledger-c STOP_FILE */
#include <gridcast/gridcast.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { kRow = 4, kMostRanks = 64, kLongest = 150000, kField = 2000 };
static const size_t kLengths[] = {1, 100, 300, 9000, kLongest};

static gridcast_comm* world;
static int64_t head[2], field[kField], rows[kRow * kMostRanks]; /* The head: a step and a chain. */

static int64_t now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

static void note(const char* event, const int64_t* numbers, int count) {
  printf("%s %" PRId64 " %" PRId64 " %" PRId64, event, now(), head[0], head[1]);
  for (int at = 0; at < count; ++at) printf(" %" PRId64, numbers[at]);
  printf("\n");
  (void)fflush(stdout);
}

static gridcast_status note_outcome(const char* event, gridcast_status status) {
  if (status == GRIDCAST_REFUSED) printf("reason %s\n", gridcast_last_outcome()->reason);
  note(event, (int64_t[]){status, (int64_t)gridcast_last_outcome()->sequence}, 2);
  if (status == GRIDCAST_REFUSED) (void)fprintf(stderr, "%s\n", gridcast_last_outcome()->message);
  return status;
}

static void note_digest(const char* event, const int64_t* words, size_t count) {
  int64_t digest = 0;
  for (size_t at = 0; at < count; ++at)
    digest += (words[at] & 0xfffffffff) * (int64_t)(at % 251 + 1);
  note(event, &digest, 1);
}

static gridcast_status make_calls(const int64_t* row) {
  static int64_t mine[kLongest], total[kLongest];
  static double reals[kLongest];
  const size_t count = kLengths[head[0] % 5];
  for (int at = 0; at < (int)count; ++at) {
    mine[at] = row[2] + at;
    reals[at] = 1.0 / (7 * gridcast_rank(world) + at + 3);
  }
  gridcast_status status = gridcast_allgather(world, row, rows, kRow, GRIDCAST_I64, NULL);
  if (status != GRIDCAST_OK) return status;
  note("gathered", rows, kRow * gridcast_size(world));
  status = gridcast_allreduce(world, mine, total, count, GRIDCAST_I64, GRIDCAST_SUM);
  if (status != GRIDCAST_OK) return status;
  note_digest("summed", total, count);
  status = gridcast_allreduce(world, reals, total, count, GRIDCAST_F64, GRIDCAST_SUM);
  if (status != GRIDCAST_OK) return status;
  note_digest("bits", total, count);
  const int64_t sides[] = {row[2], row[2] + 1, row[2] + 2, row[2] + 3};
  status = gridcast_halo(world, sides, total, 1, GRIDCAST_I64);
  if (status == GRIDCAST_OK) note("halo", total, 4);
  return status;
}

static void fill_field(void) {
  for (int at = 0; at < kField; ++at) field[at] = head[1] + gridcast_rank(world) + at;
}

static gridcast_status timestep(const char* stop_file) {
  const char* rest = getenv("LEDGER_REST_US");
  if (rest != NULL && *rest != '0') usleep((useconds_t)strtol(rest, NULL, 10));
  const int64_t row[] = {head[0], head[1], now(), access(stop_file, F_OK) == 0};
  note("sent", row + 2, 2);
  if (head[0] % 2 == 1 && gridcast_begin_batch(world) != GRIDCAST_OK) note("unbegun", NULL, 0);
  gridcast_status status = make_calls(row);
  if (head[0] % 2 == 1) status = gridcast_end_batch(world);
  if (note_outcome("stepped", status) != GRIDCAST_OK) return status;
  ++head[0];
  for (int rank = 0; rank < gridcast_size(world); ++rank)
    head[1] = (31 * head[1] + rows[kRow * rank + 2]) % (INT64_C(1) << 55);
  fill_field();
  return status;
}

int main(int argc, char** argv) {
  if (argc != 2 || gridcast_join(NULL, &world) != GRIDCAST_OK) return 1;
  note("joined", (int64_t[]){gridcast_rank(world)}, 1);
  const gridcast_state_part state[] = {{"head", head, sizeof head}, {"field", field, sizeof field}};
  gridcast_status status = GRIDCAST_RESTORE_NEEDED;
  while (status == GRIDCAST_RESTORE_NEEDED) {
    memset(head, 0, sizeof head);
    fill_field();
    status = note_outcome("restored", gridcast_restore(world, state, 2));
    note_digest("field", field, kField);
    if (status == GRIDCAST_NO_CHECKPOINT || status == GRIDCAST_STATE_LOST)
      status = note_outcome("saved", gridcast_start_over(world, state, 2));
    for (int stops = 0; status == GRIDCAST_OK && !stops;) {
      status = timestep(argv[1]);
      stops = rows[3] != 0;
      if (status == GRIDCAST_OK && (stops || head[0] % 3 == 0))
        status = note_outcome("saved", gridcast_save(world, state, 2));
      if (status == GRIDCAST_OK && (stops || head[0] % 6 == 0))
        status = note_outcome("flushed", gridcast_flush(world));
    }
  }
  if (status != GRIDCAST_OK) return 1;
  note("finished", NULL, 0);
  return 0;
}
