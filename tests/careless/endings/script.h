/* What the programs in this folder share. Each is run as PROGRAM WAY STORAGE SEED.
 *
 * All ranks sum a vector again and again, and judge each success. One rank, the victim, ends its
 * process on the way. WAY says how, and STORAGE where its buffers lie. Whatever would free them
 * fills them with junk instead and then lingers, so that a node that ran on would send the junk.
 * They print the lines that job.cpp reads. */
#ifndef GRIDCAST_CARELESS_SCRIPT_H
#define GRIDCAST_CARELESS_SCRIPT_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

enum { kLongestVector = 100000 }; /* More than a node sends before its neighbours have called. */

/* Mirrored in ending.f90 and ending.py. */
typedef struct Script {
  int victim;
  int last_timestep; /* Of the victim. */
  int timesteps;
  int count;  /* Of the vector's elements. A buffer holds the input, and then the output. */
  int status; /* That the victim exits with. */
  int delay;  /* In microseconds, from the last timestep to an ending that comes from outside. */
} Script;

Script script_begin(int seed, int rank, int size, int rejoined);
void script_say(const char* line);
void script_fill(int64_t* buffer);
/* Before each call: the victim's neighbours are often late, so that its data has to wait. In
 * some jobs the victim is late itself, so that its exit() begins between two calls. */
void script_dawdle(void);
/* With no members, all ranks are. It spoils the output for the next time. */
void script_judge(int64_t* buffer, const int* members, int count);
/* Whether the victim is to end now. It is true once, and this rank judges nothing after that. */
int script_ends_now(int timestep);
int script_is_ending(void);
void script_destroy(int64_t* buffer);
/* After the last timestep, or `evicted`: the victim waits here for an ending that is on its way. */
void script_finish(void);

#ifdef __cplusplus
}
#endif

#endif
