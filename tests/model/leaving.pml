// How a job with spares or checkpoints ends: src/engine/comm_table.hpp.
//
// recovery.pml shows that a collective has one outcome, and that each map has one successor. So here
// a collective commits in one step, and so does a decision. Only finish() takes more, since what a
// newcomer is told depends on how far that has come.
//
// Each program restores, may compute until its last call, writes its results, may call finish(), and
// leaves. A new process spoils its rank's results as it starts. A rank may die at any time, and
// restarts never let the spares run out. The library may restore again, for a rank that is inside
// leave(). A map gives out the rank of any node that has gone, since it cannot know why. It checks:
//
// 1. No rank is given to another process once its leave() has returned.
// 2. No call succeeds once any rank's leave() has returned.
// 3. From when any finish() succeeds, all results are written, and no finish() fails.
// 4. With finish(), no death ends the job before that.
// 5. Every process ends.
#define RANKS 3
#define ALL(test) (test(0) && test(1) && test(2))
#define ANY(test) (test(0) || test(1) || test(2))

// A rank is `between` calls, in one of four, or has ended in one of three ways.
mtype = { between, restore, last_call, finish, leave, finished, failed, dead };

mtype state[RANKS] = between, next_call[RANKS] = restore;
bool has_offered[RANKS];  // Its program has ended, so it only serves restores.
bool left_early[RANKS];   // Its node has seen its `leave` meet another call.
bool is_over;             // No node votes again.
bool is_matched, is_prepared[RANKS], has_ended_job[RANKS];  // Of finish().
bool is_chosen, computes, calls_finish;                     // What the program is like.
bool is_written[RANKS], any_has_finished;                   // Only the checks read these.

#define CALLS(rank) (state[rank] == restore || state[rank] == last_call || state[rank] == finish || state[rank] == leave)
#define HAS_FINISHED(rank) (state[rank] == finished)
#define HAS_GONE(rank) (HAS_FINISHED(rank) || state[rank] == failed || state[rank] == dead)
#define REPORTS_LEAVER(rank) (left_early[rank] && !HAS_GONE(rank))
#define REPORTS_END(rank) (has_ended_job[rank] && !HAS_GONE(rank))
#define IS_PREPARED(rank) is_prepared[rank]
#define LIVES(rank) (!HAS_GONE(rank))
#define IS_PREPARED_IF_LIVE(rank) (is_prepared[rank] || HAS_GONE(rank))
#define IS_WRITTEN(rank) is_written[rank]
#define AFTER_WORK (calls_finish -> finish : leave)

byte faults;

inline finish_succeeds(rank) {
  assert(ALL(IS_WRITTEN));
  any_has_finished = true; has_ended_job[rank] = true;
  state[rank] = between; next_call[rank] = leave
}

active [RANKS] proctype program() {
  byte self = _pid;
end:
  do
  :: d_step {
       is_chosen && state[self] == between;
       state[self] = next_call[self];
       is_written[self] = is_written[self] || state[self] == finish;
       has_offered[self] = has_offered[self] || (state[self] == leave && !calls_finish)
     }
  :: d_step { !is_over && is_matched && state[self] == finish && !is_prepared[self]; is_prepared[self] = true }
  :: d_step { !is_over && state[self] == finish && ALL(IS_PREPARED); finish_succeeds(self) }
  :: d_step { is_over && CALLS(self); state[self] = (state[self] == leave -> finished : failed) }
  // A job that loses all its nodes at once is another model's.
  :: d_step { faults < FAULTS && LIVES(self) && LIVES(0) + LIVES(1) + LIVES(2) > 1; faults++; state[self] = dead }
  od
}

active proctype nodes() {
  byte r;
  bool ends_job;
  atomic { select(computes : 0 .. 1); select(calls_finish : 0 .. 1); is_chosen = true }
  do
  :: d_step { !is_over && !is_matched && state[0] == finish && state[1] == finish && state[2] == finish; is_matched = true }
  :: d_step {
       !is_over && ALL(CALLS) && state[0] == state[1] && state[1] == state[2] && state[0] != finish;
       assert(!ANY(HAS_FINISHED));
       is_over = state[0] == leave;
       for (r : 0 .. RANKS - 1) {
         next_call[r] = (state[r] == restore && computes && !has_offered[r] -> last_call : AFTER_WORK);
         state[r] = (is_over -> leave : between)
       }
       r = 0
     }
  // A mismatch. The others may give up, leave too, or repeat their call for ever.
  :: atomic {
       !is_over && ALL(CALLS) && (state[0] != state[1] || state[1] != state[2]) && !ALL(IS_PREPARED);
       assert(!calls_finish);
       for (r : 0 .. RANKS - 1) {
         if
         :: state[r] == leave -> left_early[r] = true
         :: state[r] != leave -> next_call[r] = failed; state[r] = between
         :: state[r] != leave -> next_call[r] = leave; state[r] = between
         :: state[r] != leave -> state[r] = between
         fi
       }
       r = 0
     }
  // A decision.
  :: d_step {
       !is_over && (ANY(HAS_GONE) || ANY(REPORTS_LEAVER));
       is_over = ANY(REPORTS_LEAVER);
       for (r : 0 .. RANKS - 1) {
         if
         :: state[r] == finish && ALL(IS_PREPARED_IF_LIVE) -> finish_succeeds(r)
         :: else
         fi
       }
       ends_job = ANY(REPORTS_END);
       for (r : 0 .. RANKS - 1) {
         if
         // The newcomer's node leaves for it, and its program is told nothing.
         :: !is_over && HAS_GONE(r) && ends_job -> state[r] = leave; has_ended_job[r] = true
         :: !is_over && HAS_GONE(r) && !ends_job ->
            assert(!HAS_FINISHED(r) && !any_has_finished);
            state[r] = between; next_call[r] = restore;
            left_early[r] = false; has_offered[r] = false; is_written[r] = false; has_ended_job[r] = false
         :: !is_over && LIVES(r) && !ends_job && (next_call[r] == last_call || next_call[r] == finish) ->
            assert(!any_has_finished);
            state[r] = between; next_call[r] = restore; is_written[r] = false
         // A rank that has only offered to leave goes back for the newcomer's sake.
         :: !is_over && state[r] == leave && has_offered[r] -> state[r] = between; next_call[r] = restore
         :: !is_over && state[r] == leave
         :: else
         fi;
         is_prepared[r] = false
       }
       is_matched = false; ends_job = false; r = 0
     }
  :: timeout -> assert(ALL(HAS_GONE) && (any_has_finished || !calls_finish)); break
  od
}
