// A takeover in the save of a begin_timestep(): src/checkpoint/timesteps.cpp. replay.pml has the rest of a
// replay, and takes a save for one step. Here it is three calls of the world, with their numbers.
//
// Three ranks agree on an agenda, copy their images, which confirms the checkpoint, and make a step for
// the disks. Then comes the timestep's first call. -DFAULTS ranks die, also in a replay. It checks that:
//
// 1. All ranks make the same call under each number.
// 2. A checkpoint is copied by the lives that agreed on its agenda, and is confirmed once.
// 3. Every run ends.

// -DBUG plants one of these. Beside each are the faults that show it.
mtype = {
  withdrawn_step_keeps_its_number,          // 1
  save_goes_on_from_the_withdrawn_step,     // 1
  newcomer_makes_no_save,                   // 1
  step_after_the_confirmation_is_repeated,  // 1
  tally_does_not_wait_for_the_withdrawal,   // 1
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define AGENDA 0
#define COPY 1
#define DISKS 2
#define CALL 3
#define DONE 4
#define ALL(test) (test(0) && test(1) && test(2))

byte front, faults, confirmations;
bool is_held, has_new_life;  // The latter since the last agenda.
byte step[3], next[3];
bool is_open[3], is_saving[3], is_behind[3], has_joined[3];
hidden byte r, first;

#define AWAITS(rank) (is_open[rank] && next[rank] == front + 1)
#define MAY_JOIN(rank) (is_saving[rank] || AWAITS(rank) && (step[rank] == CALL || planted(tally_does_not_wait_for_the_withdrawal)))

proctype holder(byte self) {
end:
  do
  :: d_step { !is_open[self] && !is_saving[self] && !is_behind[self] && step[self] != DONE ->
              is_open[self] = true; next[self]++ }
  :: d_step { is_open[self] && next[self] <= front -> is_open[self] = false; step[self]++ }
  :: d_step { is_held && AWAITS(self) && step[self] != CALL ->
              is_open[self] = false;
              next[self] = next[self] - !planted(withdrawn_step_keeps_its_number);
              is_saving[self] = step[self] != DISKS || planted(step_after_the_confirmation_is_repeated);
              step[self] = (!is_saving[self] -> CALL :
                            (planted(save_goes_on_from_the_withdrawn_step) -> step[self] : AGENDA)) }
  :: d_step { is_held && !has_joined[self] && !is_behind[self] && MAY_JOIN(self) -> has_joined[self] = true }
  :: d_step { !is_held && is_saving[self] -> is_saving[self] = false }
  od
}

inline commit() {
  assert(step[0] == step[1] && step[1] == step[2]);
  has_new_life = has_new_life && step[0] != AGENDA;
  confirmations = confirmations + (step[0] == COPY);
  assert(step[0] != COPY || !has_new_life && confirmations == 1);
  front++
}

inline take_over(dead) {
  faults++; is_held = true; has_new_life = true;
  is_open[dead] = false; is_saving[dead] = false; is_behind[dead] = true;
  for (r : 0 .. 2) { has_joined[r] = false }
}

// The newcomer goes on from where the survivors say that they are.
inline tally() {
  first = CALL;
  for (r : 0 .. 2) { first = (is_saving[r] && !planted(newcomer_makes_no_save) -> step[r] : first) }
  for (r : 0 .. 2) {
    if
    :: is_behind[r] -> is_behind[r] = false; next[r] = front; step[r] = first; is_saving[r] = first != CALL
    :: else
    fi
  }
}

#define IS_IN_TALLY(rank) (has_joined[rank] || is_behind[rank])
#define HAS_JOINED(rank) (has_joined[rank])
#define IS_DONE(rank) (step[rank] == DONE)
#define IS_AT_WORK(rank) (step[rank] < CALL || step[rank] == CALL && next[rank] + !is_open[rank] > front)
#define MAY_DIE (faults < FAULTS && ALL(IS_AT_WORK) && is_behind[0] + is_behind[1] + is_behind[2] < 2)

proctype nodes() {
end:
  do
  :: d_step { !is_held && ALL(AWAITS) -> commit() }
  :: d_step { MAY_DIE -> take_over(0); skip }
  :: d_step { MAY_DIE -> take_over(1); skip }
  :: d_step { is_held && ALL(IS_IN_TALLY) && !ALL(HAS_JOINED) -> tally(); skip }
  :: d_step { is_held && ALL(HAS_JOINED) -> is_held = false }
  od
}

init {
  atomic { run holder(0); run holder(1); run holder(2); run nodes() }
  timeout;
  assert(ALL(IS_DONE) && confirmations == 1)
}
