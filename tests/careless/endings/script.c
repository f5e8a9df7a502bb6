#include "script.h"

#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

static Script script;
static int own_rank;
static int ranks;
static unsigned own_draws;
static int victim_computes;
static atomic_int ending;

Script script_begin(int seed, int rank, int size, int rejoined) {
  srandom(seed + 1);
  /* Short sums follow each other so fast that an ending finds the rank anywhere in a call. */
  const int hurries = random() % 3 == 0;
  script.timesteps = hurries ? 400 : 20;
  script.count = hurries ? 1 : kLongestVector;
  script.last_timestep = 2 + random() % (script.timesteps / 2);
  script.status = random() % 2 * 3;
  script.delay = 1 + random() % (hurries ? 2000 : 40000);
  script.victim = rejoined ? -1 : random() % size;
  victim_computes = !hurries && random() % 2;
  own_rank = rank;
  ranks = size;
  own_draws = seed * size + rank;
  script_say(rejoined ? "joins.running_job" : "joins.new_job");
  return script;
}

void script_say(const char* line) {
  const struct iovec parts[] = {{(void*)line, strlen(line)}, {"\n", 1}};
  if (writev(STDOUT_FILENO, parts, 2) < 0) abort();
}

void script_fill(int64_t* buffer) {
  for (int at = 0; at < script.count; ++at) buffer[at] = (INT64_C(1) << own_rank) * (at + 1);
}

void script_dawdle(void) {
  if (script.count > 1 && own_rank != script.victim) usleep(rand_r(&own_draws) % 10000);
  if (ending && victim_computes) usleep(script.delay + 20000);
}

void script_judge(int64_t* buffer, const int* members, int count) {
  if (ending) return;
  int64_t bits = members ? 0 : (INT64_C(1) << ranks) - 1;
  for (int i = 0; i < count; ++i) bits += INT64_C(1) << members[i];
  int64_t* const total = buffer + script.count;
  int wrong = 0;
  for (int at = 0; at < script.count; ++at) {
    wrong |= total[at] != bits * (at + 1);
    total[at] = -1;
  }
  script_say(wrong ? "WRONG result" : "outcomes.none");
}

int script_ends_now(int timestep) {
  if (own_rank != script.victim || timestep < script.last_timestep || ending) return 0;
  script_say("quits.as_scripted");
  return ending = 1;
}

int script_is_ending(void) { return ending; }

/* It is meant to race with the node, and to be seen only in another rank's result. */
__attribute__((no_sanitize("thread"))) void script_destroy(int64_t* buffer) {
  if (!ending) return;
  for (int at = 0; at < 2 * script.count; ++at) ((volatile int64_t*)buffer)[at] = 0x5555;
  usleep(200 * 1000);
}

void script_finish(void) {
  while (ending) pause();
  script_say("ends.finished");
}
