/* The `model` of shares_buffers.cpp, in C. */
#include <fcntl.h>
#include <gridcast/gridcast.h>
#include <signal.h>
#include <stdio.h>

enum { kLong = 300001 };

static gridcast_comm* world;
static long step, value;
static void *mine, *forcing, *total, *all;
static const gridcast_state_part state[] = {{"step", &step, sizeof step},
                                            {"value", &value, sizeof value}};

static void insist(int is_right) {
  if (is_right) return;
  printf("WRONG: %s\n", gridcast_last_outcome()->message);
  gridcast_abort(1);
}

static gridcast_status checked(gridcast_status status, const long* result, long count, long first,
                               long stride) {
  for (long at = 0; at < count; ++at) insist(result[at] == (status ? 0 : first + at * stride));
  return status;
}

static gridcast_status timestep(long rank, long size) {
  for (long at = 0; at < kLong; ++at) ((long*)mine)[at] = step + rank + at;
  gridcast_status status =
      gridcast_broadcast_shared(world, rank == 0 ? mine : NULL, forcing, kLong, GRIDCAST_I64, 0);
  if (checked(status, forcing, kLong, step, 1)) return status;
  if (step == 4 && rank == 3 && open("died", O_CREAT | O_EXCL, 0600) >= 0) (void)raise(SIGKILL);
  status = gridcast_allreduce(world, mine, total, kLong, GRIDCAST_I64, GRIDCAST_SUM);
  if (checked(status, total, kLong, size * step + size * (size - 1) / 2, size)) return status;
  status = gridcast_allgather(world, mine, all, 1, GRIDCAST_I64, NULL);
  if (checked(status, all, size, step, 1)) return status;
  value += ((long*)forcing)[1] + ((long*)total)[1] + ((long*)all)[1];
  return status;
}

static void say(const char* word, long number) {
  printf("rank %d %s %ld.\n", gridcast_rank(world), word, number);
  (void)fflush(stdout);
}

static void begin(void* context) {
  (void)context;
  step = value = 0;
}

static gridcast_status work(void* context) {
  (void)context;
  say("from", step);
  for (; step < 6; ++step) {
    gridcast_status status = gridcast_begin_timestep(world, state, 2, GRIDCAST_REPLAYABLE);
    if (!status) status = timestep(gridcast_rank(world), gridcast_size(world));
    if (status) return status;
  }
  gridcast_status status = gridcast_save(world, state, 2);
  if (status) return status;
  status = gridcast_broadcast_shared(world, &value, mine, 1, GRIDCAST_I64, 0);
  if (status != GRIDCAST_REFUSED) return status ? status : GRIDCAST_MISMATCH;
  say("result", value);
  return GRIDCAST_OK;
}

int main(void) {
  insist(!gridcast_join(NULL, &world));
  insist(gridcast_allocate(world, SIZE_MAX / 4, &mine) == GRIDCAST_SYSTEM_ERROR && !mine);
  insist(gridcast_shared_result(world, "", 8, &all) == GRIDCAST_INVALID_ARGUMENT);
  insist(!gridcast_allocate(world, kLong * sizeof(long), &mine));
  insist(!gridcast_shared_result(world, "forcing", kLong * sizeof(long), &forcing));
  insist(!gridcast_shared_result(world, "total", kLong * sizeof(long), &total));
  insist(!gridcast_shared_result(world, "all", gridcast_size(world) * sizeof(long), &all));
  const gridcast_status end = gridcast_survive(world, state, 2, begin, work, NULL);
  insist(end == GRIDCAST_OK || end == GRIDCAST_MOVED);
  gridcast_free(world);
  insist(!gridcast_deallocate(mine) && !gridcast_deallocate(total) && !gridcast_deallocate(NULL));
  insist(gridcast_deallocate(mine) == GRIDCAST_INVALID_ARGUMENT);
  return 0;
}
