// How a job with spares or checkpoints ends: src/engine/comm_table.hpp.
//
// recovery.pml shows that a collective has one outcome, and that each map has one successor. So here
// a collective commits in one step, and so does a decision. Each program restores, computes until
// its last call, and leaves. A rank may die at any time, and restarts never let the spares run out.
// The library may make the restore and the last call again, for a rank that is inside leave().
// A map gives out the rank of any node that has gone, since it cannot know why. It checks that:
//
// 1. No rank is given to another process once its leave() has returned.
// 2. No call succeeds once any rank's leave() has returned.
// 3. Every process ends.
#define RANKS 3
#define ALL(test) (test(0) && test(1) && test(2))
#define ANY(test) (test(0) || test(1) || test(2))

// A rank is `between` calls, in one of three, or has ended in one of three ways.
mtype = { between, restore, last_call, leave, finished, failed, dead };

mtype state[RANKS] = between, next_call[RANKS] = restore;
bool left_early[RANKS];  // Its node has seen its `leave` meet another call.
bool is_over;            // No node votes again.

#define CALLS(rank) (state[rank] == restore || state[rank] == last_call || state[rank] == leave)
#define HAS_FINISHED(rank) (state[rank] == finished)
#define HAS_GONE(rank) (HAS_FINISHED(rank) || state[rank] == failed || state[rank] == dead)
#define REPORTS_LEAVER(rank) (left_early[rank] && !HAS_GONE(rank))

byte faults;

active [RANKS] proctype program() {
  byte self = _pid;
end:
  do
  :: d_step { state[self] == between; state[self] = next_call[self] }
  :: d_step { is_over && CALLS(self); state[self] = (state[self] == leave -> finished : failed) }
  :: d_step { faults < FAULTS && !HAS_GONE(self); faults++; state[self] = dead }
  od
}

active proctype nodes() {
  byte r;
  do
  :: d_step {
       !is_over && ALL(CALLS) && state[0] == state[1] && state[1] == state[2];
       assert(!ANY(HAS_FINISHED));
       is_over = state[0] == leave;
       for (r : 0 .. RANKS - 1) {
         next_call[r] = (state[r] == restore -> last_call : leave);
         state[r] = (is_over -> leave : between)
       }
       r = 0
     }
  // A mismatch. The others may give up, leave too, or repeat their call for ever.
  :: atomic {
       !is_over && ALL(CALLS) && (state[0] != state[1] || state[1] != state[2]);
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
         :: !is_over && HAS_GONE(r) ->
            assert(!HAS_FINISHED(r));
            state[r] = between; next_call[r] = restore; left_early[r] = false
         :: !is_over && !HAS_GONE(r) && next_call[r] == last_call ->
            state[r] = between; next_call[r] = restore
         // A rank that has only offered to leave goes back for the newcomer's sake.
         :: !is_over && state[r] == leave -> state[r] = between; next_call[r] = restore
         :: !is_over && state[r] == leave
         :: else
         fi
       }
       r = 0
     }
  :: timeout -> assert(ALL(HAS_GONE)); break
  od
}
