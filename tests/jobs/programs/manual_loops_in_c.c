/* As manual_loops.cpp, in C. */
#include <gridcast/gridcast.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static gridcast_comm* world;
static int calls, fatal_call;

static gridcast_comm* counted(gridcast_comm* comm) {
  if (++calls == fatal_call) raise(SIGKILL);
  return comm;
}

static int smooth(double* x) {
  double sides[] = {*x, *x, *x, *x};
  if (gridcast_halo(counted(world), sides, sides, 1, GRIDCAST_F64) != GRIDCAST_OK) return 0;
  *x = (sides[0] + sides[1]) / 3;
  return 1;
}

static int mix(gridcast_comm* group, double* x) {
  double total = 0;
  if (gridcast_exact_sum(counted(group), x, 1, &total) != GRIDCAST_OK) return 0;
  *x += total / 7;
  return 1;
}

static gridcast_status reopen_or_split(const char* name, gridcast_comm** part) {
  const gridcast_status status = gridcast_reopen(world, name, part);
  if (*part != NULL) return status;
  return strcmp(name, "rows") == 0 ? gridcast_split_rows(counted(world), name, part)
                                   : gridcast_split_columns(counted(world), name, part);
}

static gridcast_status end_batch(int is_whole) {
  return is_whole ? gridcast_end_batch(counted(world)) : gridcast_abandon_batch(world);
}

static gridcast_status with_checkpoints(double* x) {
  int step = 0;
  const gridcast_state_part state[] = {{"step", &step, sizeof step}, {"x", x, sizeof *x}};
  for (;;) {
    gridcast_comm* row = NULL;
    gridcast_status status = gridcast_restore(counted(world), state, 2);
    if (status == GRIDCAST_NO_CHECKPOINT) status = gridcast_start_over(counted(world), state, 2);
    if (status == GRIDCAST_OK) status = reopen_or_split("rows", &row);
    while (status == GRIDCAST_OK && step < 2) {
      status = gridcast_begin_batch(world);
      if (status == GRIDCAST_OK) status = end_batch(smooth(x) && mix(row, x) && mix(world, x));
      ++step;
      if (status == GRIDCAST_OK) status = gridcast_save(counted(world), state, 2);
    }
    if (status == GRIDCAST_OK) status = gridcast_flush(counted(world));
    if (status != GRIDCAST_RESTORE_NEEDED) return status;
    gridcast_free(row);
  }
}

static gridcast_status redoing_a_batch(double* x) {
  for (;;) {
    double next = *x;
    gridcast_status status = gridcast_begin_batch(world);
    if (status == GRIDCAST_OK)
      status = end_batch(smooth(&next) && mix(world, &next) && smooth(&next));
    if (status == GRIDCAST_OK) *x = next;
    if (status != GRIDCAST_MEMBERSHIP_CHANGED) return status;
  }
}

static gridcast_status with_inner_calls(double* x) {
  gridcast_comm* row = NULL;
  gridcast_comm* column = NULL;
  while (reopen_or_split("rows", &row) == GRIDCAST_MEMBERSHIP_CHANGED) continue;
  while (reopen_or_split("columns", &column) == GRIDCAST_MEMBERSHIP_CHANGED) continue;
  for (;;) {
    double next = *x;
    gridcast_status status = gridcast_begin_batch(world);
    if (status == GRIDCAST_OK)
      status = end_batch(smooth(&next) && mix(row, &next) && mix(column, &next));
    if (status == GRIDCAST_OK) *x = next;
    if (status != GRIDCAST_MEMBERSHIP_CHANGED && status != GRIDCAST_REFUSED) return status;
  }
}

static gridcast_status counting_successes(double* x) {
  const double mine = *x;
  gridcast_status status = GRIDCAST_OK;
  while (gridcast_successes(world) < 3) {
    status = gridcast_allreduce(counted(world), &mine, x, 1, GRIDCAST_F64, GRIDCAST_SUM);
    if (status != GRIDCAST_OK && status != GRIDCAST_MEMBERSHIP_CHANGED) break;
  }
  return status;
}

int main(int count, char** words) {
  if (count != 4 || gridcast_join(NULL, &world) != GRIDCAST_OK) return 1;
  if (gridcast_rank(world) == atoi(words[2]) && !gridcast_rejoined(world))
    fatal_call = atoi(words[3]);
  double x = (gridcast_rank(world) + 1) / 10.0;
  const gridcast_status status = strcmp(words[1], "checkpoints") == 0 ? with_checkpoints(&x)
                                 : strcmp(words[1], "batch") == 0     ? redoing_a_batch(&x)
                                 : strcmp(words[1], "inner") == 0     ? with_inner_calls(&x)
                                                                      : counting_successes(&x);
  if (status != GRIDCAST_OK) return puts(gridcast_last_outcome()->message), 1;
  long long bits = 0;
  memcpy(&bits, &x, sizeof bits);
  printf("bits %lld after %d calls\n", bits, calls);
}
