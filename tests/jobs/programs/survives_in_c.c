/* usage: survives_in_c EVENT. surviving_test.py says what it does. */
#include <gridcast/gridcast.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>

struct Model {
  gridcast_comm* world;
  const char* event;
  int32_t step;
  int32_t cell;
  gridcast_state_part state[2];
};

static void die_at(const struct Model* model, const char* event) {
  if (strcmp(model->event, event) != 0 || gridcast_rank(model->world) != 0) return;
  if (mkdir("has-died", S_IRWXU) == 0) (void)raise(SIGKILL);
}

static void begin(void* context) {
  struct Model* model = context;
  puts("begins");
  (void)fflush(stdout);
  die_at(model, "begin");
  model->step = 0;
  model->cell = gridcast_rank(model->world) + 1;
}

static gridcast_status work(void* context) {
  struct Model* model = context;
  while (model->step < 3) {
    int32_t total = 0;
    gridcast_status status =
        gridcast_allreduce(model->world, &model->cell, &total, 1, GRIDCAST_I32, GRIDCAST_SUM);
    model->cell += total;
    if (status == GRIDCAST_OK && ++model->step == 2) {
      if (strcmp(model->event, "stop") == 0) (void)raise(SIGUSR1);
      status = gridcast_save(model->world, model->state, 2);
    }
    if (status != GRIDCAST_OK) return status;
  }
  die_at(model, "result");
  if (strcmp(model->event, "loss") == 0 && gridcast_rank(model->world) % 3 == 0)
    (void)raise(SIGKILL);
  printf("has the result %d\n", model->cell);
  return GRIDCAST_OK;
}

int main(int count, char** words) {
  struct Model model = {.event = words[count - 1], .step = -1, .cell = -1};
  model.state[0] = (gridcast_state_part){"step", &model.step, sizeof model.step};
  model.state[1] = (gridcast_state_part){"cell", &model.cell, sizeof model.cell};
  if (gridcast_join(NULL, &model.world) != GRIDCAST_OK) return 1;
  const gridcast_status status = gridcast_survive(model.world, model.state, 2, begin, work, &model);
  const gridcast_outcome* end = gridcast_last_outcome();
  if (status == GRIDCAST_OK && end->collective == GRIDCAST_FINISH) {
    die_at(&model, "end");
    printf("has finished %d\n", gridcast_stopped(model.world));
  } else if (status == GRIDCAST_STATE_LOST && end->culprits.count == 2) {
    printf("has lost the states of %d %d\n", end->culprits.ranks[0], end->culprits.ranks[1]);
    return 3;
  } else if (status == GRIDCAST_STOPPED) {
    const int again = gridcast_barrier(model.world) == GRIDCAST_STOPPED;
    printf("has stopped %d %d\n", gridcast_stopped(model.world), again);
  } else {
    puts(end->message);
    return 1;
  }
}
