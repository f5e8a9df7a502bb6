/* Gridcast's C API: the C++ API of gridcast.hpp behind a stable ABI. docs/api.md is the guide.
 *
 *   gridcast_comm* world;
 *   if (gridcast_join(NULL, &world) != GRIDCAST_OK) return 1;
 *   if (gridcast_allreduce(world, mine, total, n, GRIDCAST_F64, GRIDCAST_SUM) != GRIDCAST_OK)
 *     puts(gridcast_last_outcome()->message);
 *   gridcast_free(world);
 *
 * Numbers and functions here never change. Structs that the caller fills never change either, and
 * gridcast_outcome grows only at its end.
 */
#ifndef GRIDCAST_GRIDCAST_H
#define GRIDCAST_GRIDCAST_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

#define GRIDCAST_NODISCARD __attribute__((warn_unused_result))

/* In C an enum holds any number, which the library checks. C++ must be told that it does. */
#ifdef __cplusplus
#define GRIDCAST_ANY_NUMBER : unsigned
#else
#define GRIDCAST_ANY_NUMBER
#endif

typedef enum gridcast_status {
  GRIDCAST_OK = 0,
  /* Outcomes: the same on every live rank. */
  GRIDCAST_MEMBERSHIP_CHANGED = 1,
  GRIDCAST_ROOT_GONE = 2,
  GRIDCAST_MISMATCH = 3,
  GRIDCAST_DEADLINE_MISSED = 4,
  /* A map left this node out, or it was too long without a majority. What became of the call on
   * other ranks is unknown. All calls fail alike until gridcast_rejoin. */
  GRIDCAST_EVICTED = 5,
  GRIDCAST_ISOLATED = 6,
  /* From gridcast_test alone: the request is still open, and holds its buffers. */
  GRIDCAST_PENDING = 7,
  /* This rank's own trouble, outside any collective. A collective gives these only if it has no
   * communicator. */
  GRIDCAST_INVALID_ARGUMENT = 8,
  GRIDCAST_JOIN_FAILED = 9,
  GRIDCAST_SYSTEM_ERROR = 10,
  /* An outcome too: the call of the `culprits` was wrong by itself. It took its number. */
  GRIDCAST_REFUSED = 11,
  /* Outcomes in a job that keeps checkpoints. See gridcast_restore. */
  GRIDCAST_RESTORE_NEEDED = 12,
  GRIDCAST_NO_CHECKPOINT = 13, /* This is a first start. */
  /* In a save, this process's rank went to another node. All its calls fail so: let it end. */
  GRIDCAST_MOVED = 14,
  /* A checkpoint was confirmed, but nobody holds the state of the `culprits` any more. */
  GRIDCAST_STATE_LOST = 15,
  /* In a save, the job has stopped at a checkpoint on disk. All calls fail so: let it end. */
  GRIDCAST_STOPPED = 16
} gridcast_status;

typedef enum gridcast_collective GRIDCAST_ANY_NUMBER {
  GRIDCAST_BROADCAST = 0,
  GRIDCAST_SCATTER = 1,
  GRIDCAST_GATHER = 2,
  GRIDCAST_ALLGATHER = 3,
  GRIDCAST_REDUCE = 4,
  GRIDCAST_ALLREDUCE = 5,
  GRIDCAST_REDUCE_SCATTER = 6,
  GRIDCAST_BARRIER = 7,
  GRIDCAST_HALO = 8,
  GRIDCAST_SPLIT = 9, /* Only in outcomes. */
  GRIDCAST_EXCHANGE = 11,
  GRIDCAST_ALLTOALL = 12,
  GRIDCAST_ALLTOALLV = 13,
  GRIDCAST_SAVE = 14, /* The rest are only in outcomes. */
  GRIDCAST_RESTORE = 15,
  GRIDCAST_BATCH = 16,
  GRIDCAST_FINISH = 17,
  GRIDCAST_BEGIN_TIMESTEP = 18,
  GRIDCAST_SEND = 19,
  GRIDCAST_RECEIVE = 20
} gridcast_collective;

typedef enum gridcast_type GRIDCAST_ANY_NUMBER {
  GRIDCAST_BYTE = 0,
  GRIDCAST_I32 = 1,
  GRIDCAST_I64 = 2,
  GRIDCAST_U32 = 3,
  GRIDCAST_U64 = 4,
  GRIDCAST_F32 = 5,
  GRIDCAST_F64 = 6,
  GRIDCAST_C64 = 7, /* float _Complex */
  GRIDCAST_C128 = 8 /* double _Complex */
} gridcast_type;

typedef enum gridcast_op GRIDCAST_ANY_NUMBER {
  GRIDCAST_SUM = 0,
  GRIDCAST_PROD = 1,
  GRIDCAST_MIN = 2,
  GRIDCAST_MAX = 3,
  GRIDCAST_CUSTOM = 4,
  GRIDCAST_EXACT = 5
} gridcast_op;

/* The order of a halo's sides. */
enum { GRIDCAST_EAST = 0, GRIDCAST_SOUTH = 1, GRIDCAST_WEST = 2, GRIDCAST_NORTH = 3 };

typedef struct gridcast_comm gridcast_comm;
typedef struct gridcast_request gridcast_request;

typedef struct gridcast_ranks {
  const int* ranks; /* Ascending. */
  size_t count;
} gridcast_ranks;

typedef struct gridcast_outcome {
  gridcast_status status;
  gridcast_collective collective;
  uint64_t sequence;
  gridcast_ranks members; /* Who took part. After a change of members, who will from now on. */
  gridcast_ranks left;    /* A rank that was restarted both left and came. */
  gridcast_ranks came;
  gridcast_ranks culprits; /* Of a mismatch, a missed deadline or a refusal. */
  const char* algorithm;
  const char* message;
  const char* reason; /* Of a refusal, a mismatch, or a deadline that passed with no spare. */
  int provisional;    /* The call was inside a batch, whose end has the outcome that counts. */
  int saved;          /* The call has confirmed a checkpoint. */
} gridcast_outcome;

/* The whole story behind the status that this thread was given last. It is valid until the thread
 * next calls a function that returns a status. A failed collective for which this was not called is
 * logged then, since the library cannot see whether its status was read. */
const gridcast_outcome* gridcast_last_outcome(void);

/* Joins the job that the environment describes. `settings` is NULL, or names and values in turn
 * and then NULL. The rank leaves by gridcast_leave, at exit(0), or a second after its last
 * communicator and request are freed. Any other exit before then is a death. */
GRIDCAST_NODISCARD gridcast_status gridcast_join(const char* const* settings,
                                                 gridcast_comm** world);
void gridcast_free(gridcast_comm* comm);
/* Ends the whole job at once, as gridcast::abort() does. */
void gridcast_abort(int code) __attribute__((noreturn));

typedef struct gridcast_grid {
  int rows;
  int columns;
  int wrap;
  int ranks_per_node;
} gridcast_grid;

typedef struct gridcast_place {
  int row;
  int column;
  int world_rank;
} gridcast_place;

int gridcast_rank(const gridcast_comm* comm);
int gridcast_size(const gridcast_comm* comm); /* Absent ranks included. */
const char* gridcast_name(const gridcast_comm* comm);
gridcast_grid gridcast_get_grid(const gridcast_comm* comm);
GRIDCAST_NODISCARD gridcast_status gridcast_locate(const gridcast_comm* comm, int rank,
                                                   gridcast_place* place);
/* Writes the members to `ranks`, which has room for gridcast_size() of them. Returns how many. */
int gridcast_members(const gridcast_comm* comm, int* ranks);

/* `count` is the number of elements in the vector, in `mine`, or in one side of a halo. `counts`
 * gives every rank's block, on all ranks, or is NULL for even blocks. A buffer that only the root
 * uses may be NULL elsewhere. Input and output may overlap. */
GRIDCAST_NODISCARD gridcast_status gridcast_barrier(gridcast_comm* comm);
GRIDCAST_NODISCARD gridcast_status gridcast_broadcast(gridcast_comm* comm, void* data, size_t count,
                                                      gridcast_type type, int root);
GRIDCAST_NODISCARD gridcast_status gridcast_scatter(gridcast_comm* comm, const void* blocks,
                                                    void* mine, size_t count, gridcast_type type,
                                                    int root, const size_t* counts);
GRIDCAST_NODISCARD gridcast_status gridcast_gather(gridcast_comm* comm, const void* mine,
                                                   void* blocks, size_t count, gridcast_type type,
                                                   int root, const size_t* counts);
GRIDCAST_NODISCARD gridcast_status gridcast_allgather(gridcast_comm* comm, const void* mine,
                                                      void* blocks, size_t count,
                                                      gridcast_type type, const size_t* counts);
GRIDCAST_NODISCARD gridcast_status gridcast_reduce(gridcast_comm* comm, const void* mine,
                                                   void* total, size_t count, gridcast_type type,
                                                   gridcast_op op, int root);
GRIDCAST_NODISCARD gridcast_status gridcast_allreduce(gridcast_comm* comm, const void* mine,
                                                      void* total, size_t count, gridcast_type type,
                                                      gridcast_op op);
/* The sum of all ranks' values, rounded once. Their counts may differ. For a request, or several
 * totals at once, give an allreduce GRIDCAST_EXACT. */
GRIDCAST_NODISCARD gridcast_status gridcast_exact_sum(gridcast_comm* comm, const double* values,
                                                      size_t count, double* total);
GRIDCAST_NODISCARD gridcast_status gridcast_reduce_scatter(gridcast_comm* comm, const void* blocks,
                                                           void* mine, size_t count,
                                                           gridcast_type type, gridcast_op op,
                                                           const size_t* counts);
GRIDCAST_NODISCARD gridcast_status gridcast_halo(gridcast_comm* comm, const void* to_sides,
                                                 void* from_sides, size_t count,
                                                 gridcast_type type);

/* Memory from the library: see docs/api.md. Neither is a collective. The first gives zeros that
 * this rank's node reads and writes in place. The second gives one read-only result for all the
 * ranks of a node that ask for this name and size. It is the whole output of a broadcast, an
 * allreduce or an allgather in which every rank names it. With no bytes, both give NULL. */
GRIDCAST_NODISCARD gridcast_status gridcast_allocate(gridcast_comm* comm, size_t bytes,
                                                     void** buffer);
GRIDCAST_NODISCARD gridcast_status gridcast_shared_result(gridcast_comm* comm, const char* name,
                                                          size_t bytes, void** result);
/* For what either gave, or NULL. Open calls keep the memory for as long as they use it. */
GRIDCAST_NODISCARD gridcast_status gridcast_deallocate(const void* buffer);
/* Every rank gets the root's `data` in the shared `result`, the root too. */
GRIDCAST_NODISCARD gridcast_status gridcast_broadcast_shared(gridcast_comm* comm, const void* data,
                                                             void* result, size_t count,
                                                             gridcast_type type, int root);

typedef struct gridcast_peer_count {
  int peer;
  size_t count;
} gridcast_peer_count;

/* One rank's part in an exchange, as gridcast::Pattern. It is read only while a call is made or
 * started. `name` may be NULL. */
typedef struct gridcast_pattern {
  const char* name;
  const gridcast_peer_count* sends;
  size_t send_count;
  const gridcast_peer_count* receives;
  size_t receive_count;
} gridcast_pattern;

GRIDCAST_NODISCARD gridcast_status gridcast_exchange(gridcast_comm* comm,
                                                     const gridcast_pattern* pattern,
                                                     const void* to_peers, void* from_peers,
                                                     gridcast_type type);
/* `count` is the number of elements in each rank's block. */
GRIDCAST_NODISCARD gridcast_status gridcast_alltoall(gridcast_comm* comm, const void* to_all,
                                                     void* from_all, size_t count,
                                                     gridcast_type type);
GRIDCAST_NODISCARD gridcast_status gridcast_alltoallv(gridcast_comm* comm, const void* to_all,
                                                      const size_t* send_counts, void* from_all,
                                                      const size_t* receive_counts,
                                                      gridcast_type type);

/* Sets into[i] = into[i] (op) from[i]. It must be associative and commutative. It runs on a thread
 * of the library's, or on any that is inside a call. The data need not be aligned. */
typedef void (*gridcast_combine)(void* into, const void* from, size_t count, void* context);

/* Any collective, spelled out like gridcast::Call. Zero is the default of every field. */
typedef struct gridcast_call {
  gridcast_collective collective;
  gridcast_type type;
  gridcast_op op;
  int root;
  const void* input;
  size_t input_bytes;
  void* output;
  size_t output_bytes;
  size_t element_size; /* Only for GRIDCAST_BYTE, where 0 means 1. */
  const size_t* counts;
  gridcast_combine combine; /* For GRIDCAST_CUSTOM. */
  void* context;
  /* Ranks whose signatures differ get GRIDCAST_MISMATCH. If it is NULL, they must give the same
   * `combine` from the same executable or library. `context` is never compared. */
  const char* signature;
  /* Each of these is read only for its own collective, so older binaries need not have them. */
  const gridcast_pattern* pattern; /* For GRIDCAST_EXCHANGE. */
  const size_t* receive_counts;    /* For GRIDCAST_ALLTOALLV, whose `counts` are sent. */
} gridcast_call;

GRIDCAST_NODISCARD gridcast_status gridcast_run(gridcast_comm* comm, const gridcast_call* call);
/* The request works on copies: this reads the input, and the output is written as the outcome is
 * given. Until then, a call that uses the output is refused. So is a request whose operation has a
 * `context` or is a nested function: start that with gridcast_start_with(). */
GRIDCAST_NODISCARD gridcast_status gridcast_start(gridcast_comm* comm, const gridcast_call* call,
                                                  gridcast_request** request);
/* This one uses the buffers where they lie. However the program ends, it must not free them, or
 * leave their scope, before the request. That risk is why gridcast_start() copies. Use this for
 * long calls, or where memory is short: a sum of 16 MiB over loopback TCP took 20.4 ms against
 * 26.8. See journal/decisions/endings.md. */
GRIDCAST_NODISCARD gridcast_status gridcast_start_zero_copy(gridcast_comm* comm,
                                                            const gridcast_call* call,
                                                            gridcast_request** request);

enum {
  GRIDCAST_ZERO_COPY = 1, /* As in gridcast_start_zero_copy(). */
  /* The program's word that all that the operation refers to stays unchanged until the outcome,
   * however the program ends. Otherwise other ranks may get wrong results. */
  GRIDCAST_BORROWS = 2,
  GRIDCAST_WAITS_FOR_MATCH = 4, /* These three are for a gridcast_message. */
  GRIDCAST_ONLY_PROBES = 8,
  GRIDCAST_KEEPS_ROOM = 16 /* No failure zeroes the buffer of this receive. */
};
/* gridcast_start() with those flags. Unless `context_bytes` is 0, the operation is given a copy of
 * so many bytes of `context`, which is made now. What they point to is not copied. */
GRIDCAST_NODISCARD gridcast_status gridcast_start_with(gridcast_comm* comm,
                                                       const gridcast_call* call,
                                                       size_t context_bytes, unsigned flags,
                                                       gridcast_request** request);
/* Likewise for gridcast_run(), which refuses such operations in a program with several threads. */
GRIDCAST_NODISCARD gridcast_status gridcast_run_with(gridcast_comm* comm, const gridcast_call* call,
                                                     size_t context_bytes, unsigned flags);

/* For a wrapper with checks of its own: makes `call` fail on every rank with GRIDCAST_REFUSED.
 * Leave out its buffers unless both are real memory. With a `request` it only starts. */
GRIDCAST_NODISCARD gridcast_status gridcast_refuse(gridcast_comm* comm, const gridcast_call* call,
                                                   const char* reason, gridcast_request** request);
/* For the Fortran module, whose two buffers may be the compiler's copies of one variable. So a
 * failure leaves the output as it was, unless it is a broadcast's. With a `refusal` it refuses, and
 * with a `request` it only starts. `flags` has 1 to decline the copies, and 4 if the output must be
 * a shared result. */
GRIDCAST_NODISCARD gridcast_status gridcast_issue_packed(gridcast_comm* comm,
                                                         const gridcast_call* call, int flags,
                                                         const char* refusal,
                                                         gridcast_request** request);
/* With any outcome, these give the buffers back, free the request and set it to NULL. Freeing the
 * communicator leaves its requests open. */
GRIDCAST_NODISCARD gridcast_status gridcast_wait(gridcast_request** request);
/* Returns GRIDCAST_PENDING while the collective runs. */
GRIDCAST_NODISCARD gridcast_status gridcast_test(gridcast_request** request);
/* For an error path: takes the buffers back at once, and sets the request to NULL. If it is still
 * open, that is logged and ends the node's incarnation, so later calls give GRIDCAST_EVICTED. */
void gridcast_request_free(gridcast_request** request);

/* Messages between two ranks: see docs/messages.md. A send's success means only that its buffer is
 * free. A message may be shorter than its receive's `bytes`, and one that is longer is refused. */
#define GRIDCAST_ANY_RANK (-1)
#define GRIDCAST_ANY_TAG UINT64_MAX
GRIDCAST_NODISCARD gridcast_status gridcast_send(gridcast_comm* comm, const void* data,
                                                 size_t bytes, int to, uint64_t tag);
GRIDCAST_NODISCARD gridcast_status gridcast_receive(gridcast_comm* comm, void* room, size_t bytes,
                                                    int from, uint64_t tag);
/* These work on copies, as gridcast_start() does. */
GRIDCAST_NODISCARD gridcast_status gridcast_start_send(gridcast_comm* comm, const void* data,
                                                       size_t bytes, int to, uint64_t tag,
                                                       gridcast_request** request);
GRIDCAST_NODISCARD gridcast_status gridcast_start_receive(gridcast_comm* comm, void* room,
                                                          size_t bytes, int from, uint64_t tag,
                                                          gridcast_request** request);
/* Waits for a message that such a receive would take, and leaves it for one. */
GRIDCAST_NODISCARD gridcast_status gridcast_probe(gridcast_comm* comm, int from, uint64_t tag);
/* If it is a receive or a probe that no message has matched, this frees it, sets it to NULL and
 * returns 1. Otherwise it does nothing. */
int gridcast_cancel(gridcast_request** request);

typedef struct gridcast_envelope {
  int peer;
  uint64_t tag;
  size_t bytes; /* Of the whole message, even one that was too long. */
  uint64_t note;
} gridcast_envelope;

/* Of the message whose status this thread was given last. */
gridcast_envelope gridcast_last_envelope(void);

/* A send or a receive, spelled out like gridcast::SendCall and ReceiveCall. */
typedef struct gridcast_message {
  void* data;
  size_t bytes;
  int peer;
  unsigned flags; /* GRIDCAST_ZERO_COPY, and those that are for a gridcast_message. */
  uint64_t tag;
  uint64_t ignored; /* The bits of the tag that a receive does not compare. */
  uint64_t note;
  const char* refusal; /* For a wrapper with checks of its own, or NULL. */
} gridcast_message;

/* With a `request`, these only start. */
GRIDCAST_NODISCARD gridcast_status gridcast_send_with(gridcast_comm* comm,
                                                      const gridcast_message* message,
                                                      gridcast_request** request);
GRIDCAST_NODISCARD gridcast_status gridcast_receive_with(gridcast_comm* comm,
                                                         const gridcast_message* message,
                                                         gridcast_request** request);

/* All calls of this thread, and all on `comm`, between these two are one collective: see
 * docs/batches.md. Each returns as soon as this rank holds its result, which counts only if the end
 * gives GRIDCAST_OK. After a failure the rest fail at once, so never repeat one inside: end the
 * batch, and redo it from its starting state. Freeing `comm`, or exiting, abandons it. */
GRIDCAST_NODISCARD gridcast_status gridcast_begin_batch(gridcast_comm* comm);
GRIDCAST_NODISCARD gridcast_status gridcast_end_batch(gridcast_comm* comm);
/* Until the end of the batch on `comm`, any thread's calls on `other` are part of it too. */
GRIDCAST_NODISCARD gridcast_status gridcast_claim_for_batch(gridcast_comm* comm,
                                                            gridcast_comm* other);
/* In place of the end: fails it on all ranks, with GRIDCAST_REFUSED unless it has failed already.
 */
GRIDCAST_NODISCARD gridcast_status gridcast_abandon_batch(gridcast_comm* comm);

/* For the Fortran module, which jumps out of a batch's body when a call fails. The first and the
 * last begin and end the batch. The second says whether some batch's end will give the last
 * call's failure. The third gives the `start` to jump to, or NULL. */
GRIDCAST_NODISCARD gridcast_status gridcast_begin_body(gridcast_comm* comm, void* start,
                                                       int parallel_level);
int gridcast_leave_failure_to_batch(void);
void* gridcast_unwind_bodies(int parallel_level);
GRIDCAST_NODISCARD gridcast_status gridcast_end_body(void);
/* For the Fortran module too. If a change of members, a new era or an eviction has overtaken the
 * request, this frees it. Returns whether it has. */
int gridcast_drop_if_overtaken(gridcast_request** request);
/* Abandons the batches that this thread has begun and not ended, as gridcast_survive() does after
 * GRIDCAST_RESTORE_NEEDED. */
void gridcast_drop_begun_batches(void);

/* One named buffer of a rank's state. */
typedef struct gridcast_state_part {
  const char* name;
  void* data;
  size_t bytes;
} gridcast_state_part;

/* Collectives of the world, in a job with the setting `checkpoints`: see docs/checkpoints.md.
 * This makes every rank's state the job's checkpoint. After a failure the last one stands. */
GRIDCAST_NODISCARD gridcast_status gridcast_save(gridcast_comm* world,
                                                 const gridcast_state_part* state, size_t parts);
/* For the start of each timestep. It saves if the library finds a save due, and the outcome's
 * `saved` tells. It is refused while a request or a batch is open. `replayable` is 0, or
 * GRIDCAST_REPLAYABLE to declare what gridcast.hpp says: gridcast_finish() is then refused until
 * the next save. */
enum { GRIDCAST_REPLAYABLE = 1 };
GRIDCAST_NODISCARD gridcast_status gridcast_begin_timestep(gridcast_comm* world,
                                                           const gridcast_state_part* state,
                                                           size_t parts, int replayable);
/* A save whose state is read before this returns, and may then change. It is refused unless
 * there is a checkpoint already, in which this rank's state had the same size. */
GRIDCAST_NODISCARD gridcast_status gridcast_start_save(gridcast_comm* world,
                                                       const gridcast_state_part* state,
                                                       size_t parts, gridcast_request** request);
/* Writes the newest checkpoint into the state, which must have the parts that were saved, and ends
 * GRIDCAST_RESTORE_NEEDED. A failure leaves the state as it was. */
GRIDCAST_NODISCARD gridcast_status gridcast_restore(gridcast_comm* world,
                                                    const gridcast_state_part* state, size_t parts);
/* After GRIDCAST_NO_CHECKPOINT or GRIDCAST_STATE_LOST: ends GRIDCAST_RESTORE_NEEDED with a state
 * that all ranks have made afresh, and saves that. */
GRIDCAST_NODISCARD gridcast_status gridcast_start_over(gridcast_comm* world,
                                                       const gridcast_state_part* state,
                                                       size_t parts);
/* With checkpoints on disk, returns once the newest is confirmed there. A save does not wait. */
GRIDCAST_NODISCARD gridcast_status gridcast_flush(gridcast_comm* world);
/* The last collective, for when this rank's results are written and closed. It flushes, and leaves
 * the job. A death before its commit gives GRIDCAST_RESTORE_NEEDED, and one after it changes
 * nothing. `world` must still be freed. */
GRIDCAST_NODISCARD gridcast_status gridcast_finish(gridcast_comm* world);
/* Whether the job has stopped at a checkpoint. Any thread may ask, of any communicator. */
int gridcast_stopped(const gridcast_comm* comm);
/* Runs a program to its end through any deaths. It restores the state, or on a first start calls
 * `begin`, which makes the state by no collective, and saves that. Then it calls `work`, which goes
 * on from the state, writes the results and returns its first failure, and then gridcast_finish().
 * After GRIDCAST_RESTORE_NEEDED it abandons the batches that `work` has left open, and does all
 * that again. It returns any other failure. It reads `state` anew each time, so both functions may
 * point a part elsewhere. */
GRIDCAST_NODISCARD gridcast_status gridcast_survive(gridcast_comm* world,
                                                    const gridcast_state_part* state, size_t parts,
                                                    void (*begin)(void* context),
                                                    gridcast_status (*work)(void* context),
                                                    void* context);
/* For the Fortran module, whose names go on beyond a zero byte with a type and a shape. `what` is 0
 * to save, 1 to restore, 2 to start over, 3 to begin a timestep and 4 a replayable one. With a
 * `request` it starts a save. */
GRIDCAST_NODISCARD gridcast_status gridcast_issue_with_forms(gridcast_comm* world, int what,
                                                             const gridcast_state_part* state,
                                                             const size_t* name_sizes, size_t parts,
                                                             gridcast_request** request);

/* A checkpoint on disk, which is read with no job: see gridcast/stored_checkpoint.hpp. `name` may
 * be NULL, for the newest. A failure is GRIDCAST_INVALID_ARGUMENT or GRIDCAST_SYSTEM_ERROR. */
typedef struct gridcast_stored gridcast_stored;
GRIDCAST_NODISCARD gridcast_status gridcast_open_stored(const char* folder, const char* name,
                                                        gridcast_stored** stored);
int gridcast_stored_ranks(const gridcast_stored* stored);
GRIDCAST_NODISCARD gridcast_status gridcast_stored_bytes(const gridcast_stored* stored, int rank,
                                                         const char* part, size_t* bytes);
/* Fills any of that rank's parts, in any order. A failure writes nothing. */
GRIDCAST_NODISCARD gridcast_status gridcast_read_stored(const gridcast_stored* stored, int rank,
                                                        const gridcast_state_part* state,
                                                        size_t parts);
/* For the Fortran module, as gridcast_issue_with_forms() is. */
GRIDCAST_NODISCARD gridcast_status gridcast_read_stored_with_forms(const gridcast_stored* stored,
                                                                   int rank,
                                                                   const gridcast_state_part* state,
                                                                   const size_t* name_sizes,
                                                                   size_t parts);
void gridcast_close_stored(gridcast_stored* stored);

/* These are collectives too. `name` is the same on all ranks. `part` becomes NULL after a failure,
 * and for a negative colour. */
GRIDCAST_NODISCARD gridcast_status gridcast_split(gridcast_comm* comm, const char* name, int colour,
                                                  int key, gridcast_comm** part);
GRIDCAST_NODISCARD gridcast_status gridcast_split_rows(gridcast_comm* comm, const char* name,
                                                       gridcast_comm** part);
GRIDCAST_NODISCARD gridcast_status gridcast_split_columns(gridcast_comm* comm, const char* name,
                                                          gridcast_comm** part);
GRIDCAST_NODISCARD gridcast_status gridcast_duplicate(gridcast_comm* comm, const char* name,
                                                      gridcast_comm** part);

/* For later calls from this rank. Zero means none. */
GRIDCAST_NODISCARD gridcast_status gridcast_set_deadline(gridcast_comm* comm, double seconds);
/* Unless `zero_copy` is 0, all later calls from this rank use their buffers where they lie, at the
 * risk of gridcast_start_zero_copy(). Otherwise requests copy them, and so do the blocking calls of
 * a program with several threads. */
GRIDCAST_NODISCARD gridcast_status gridcast_set_zero_copy(gridcast_comm* comm, int zero_copy);
/* After GRIDCAST_EVICTED or GRIDCAST_ISOLATED: waits for a map to admit this node. `comm` must
 * still be freed. */
GRIDCAST_NODISCARD gridcast_status gridcast_rejoin(gridcast_comm* comm, gridcast_comm** world);
/* Whether this rank came into a job that was already running. */
int gridcast_rejoined(const gridcast_comm* comm);
/* Closes a split now, for all its members. On the world, the rank leaves the job instead, and waits
 * for the others. `comm` must still be freed. See Communicator::leave(). */
GRIDCAST_NODISCARD gridcast_status gridcast_leave(gridcast_comm* comm);
/* Finds the latest split of a name again, as after a restart. `name` is a path below `comm`, such
 * as "rows/halo". `part` becomes NULL if there is none for this rank. See Communicator::reopen().
 */
GRIDCAST_NODISCARD gridcast_status gridcast_reopen(gridcast_comm* comm, const char* name,
                                                   gridcast_comm** part);
uint64_t gridcast_next_sequence(const gridcast_comm* comm);
uint64_t gridcast_successes(const gridcast_comm* comm);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#endif
