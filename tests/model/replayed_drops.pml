// What a takeover does to the drops in the register: src/engine/register.hpp.
//
// Two ranks share a communicator. Each may drop it in one of -DSTEPS timesteps, as its program
// says, and a rank that is dying drops it whatever its program says. The register keeps only the
// earliest drop. A save may be left to the recovery to commit, which nodes hear of later. It checks:
//
// 1. Once all have made a timestep, the register has a drop just if a program has made one.
// 2. A takeover takes back no drop that precedes a save, so all nodes close the same names in that.
//
// -DBUG plants one of these. Beside each are the steps and faults that show it.
mtype = {
  drop_of_a_dying_rank_stays,       // 2 1
  survivors_do_not_repeat_theirs,   // 2 1
  a_prepared_save_does_not_count,   // 2 1
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define NEVER 9
byte drops_in[2], own[2];  // The timestep in which each program drops it, and its node's note.
byte noted;                // The save after which the register's drop was made, or 0.
byte saved = 1, prepared = 1, base, step, faults;

inline drop(rank) {
  if :: own[rank] == 0 -> own[rank] = saved :: else fi;
  if :: noted == 0 || own[rank] < noted -> noted = own[rank] :: else fi
}

inline take_over(rank) {
  faults++;
  own[rank] = 0;
  before = noted;
  since = (planted(a_prepared_save_does_not_count) -> saved : prepared);
  if :: noted >= since && !planted(drop_of_a_dying_rank_stays) -> noted = 0 :: else fi;
  assert(before == 0 || before >= prepared || noted == before);
  if :: own[1 - rank] != 0 && !planted(survivors_do_not_repeat_theirs) -> drop(1 - rank) :: else fi;
  if :: prepared > saved -> saved = prepared; base = step :: else fi;
  // The newcomer makes the timesteps since the save again.
  if :: drops_in[rank] >= base && drops_in[rank] < step -> drop(rank) :: else fi;
  before = 0; since = 0
}

active proctype job() {
  byte victim, before, since;
  for (victim : 0 .. 1) { if :: select(step : 0 .. STEPS); drops_in[victim] = step :: drops_in[victim] = NEVER fi };
  step = 0;
  do
  :: step < STEPS ->
     select(victim : 0 .. 1);
     if
     :: skip
     :: prepared++; saved = prepared; base = step
     :: faults < FAULTS -> prepared++; take_over(victim)
     fi;
     for (victim : 0 .. 1) { if :: drops_in[victim] == step -> drop(victim) :: else fi };
     step++;
     select(victim : 0 .. 1);
     if :: faults < FAULTS -> drop(victim); take_over(victim) :: skip fi;
     assert((noted != 0) == (drops_in[0] < step || drops_in[1] < step))
  :: else -> break
  od
}
