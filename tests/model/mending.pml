// Lost copies are remade without the program: src/client/session_mending.cpp.
//
// Three ranks keep each other's images, through -DFAULTS deaths. A dead rank may lack a holder for
// any time. Each rank's program computes for any time, even for ever, or saves in vain, or
// restores. The steps of a mending are one collective here, of the ranks that have a holder. It
// checks that:
//
// 1. Whenever the library has nothing left to do, every image that exists is on two ranks.
// 2. A program never uses the draft while a step of a mending does.
// 3. No rank waits in a restore for one that waits for it in the mending.
//
// -DBUG plants one of these. Beside each are the faults that show it.
mtype = {
  copies_wait_for_the_program,     // 1
  copies_wait_for_every_holder,    // 1
  save_begins_beside_a_step,       // 1
  step_begins_beside_a_save,       // 1
  restore_skips_a_due_mending,     // 1
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define ALL(test) (test(0) && test(1) && test(2))
#define each(r) for (r : 0 .. 2)
mtype = { computing, saving, entering, restoring, absent };

byte era, faults;
mtype program[3] = computing;
byte heard[3];                 // The latest era that the rank knows of.
byte step[3], restore[3];      // The eras of its open step and of its restore, or 0.
bool is_due[3];
byte keepers[3];               // Of each image.

#define IS_THERE(r) (program[r] != absent)
#define IS_IN_STEP(r) (!IS_THERE(r) || step[r] == era)
#define RESTORES(r) (program[r] == restoring && restore[r] == era)
#define IS_SAFE(r) (keepers[r] != 1 && keepers[r] != 2 && keepers[r] != 4)
#define HEARS(r) (IS_THERE(r) && heard[r] < era)
#define BEGINS(r) (IS_THERE(r) && is_due[r] && step[r] == 0 && \
                   (program[r] == entering || \
                    (program[r] == computing && !planted(copies_wait_for_the_program)) || \
                    (program[r] == saving && planted(step_begins_beside_a_save))))
#define FAILS(r) (step[r] != 0 && step[r] < heard[r])
#define TRIES_AGAIN(r) (program[r] == restoring && restore[r] < heard[r])
#define RESTS(r) (!HEARS(r) && !BEGINS(r) && !FAILS(r) && !TRIES_AGAIN(r) && program[r] != saving)
#define COMMITS (era > 0 && ALL(IS_IN_STEP) && (ALL(IS_THERE) || !planted(copies_wait_for_every_holder)))
#define present (IS_THERE(0) | IS_THERE(1) << 1 | IS_THERE(2) << 2)

active proctype job() {
  byte r;
  d_step { each(r) { keepers[r] = 1 << r | 1 << (r + 1) % 3 } };
end:
  do
  :: atomic {
       select(r : 0 .. 2);
       if
       :: HEARS(r) -> heard[r] = era; is_due[r] = true
       :: BEGINS(r) -> is_due[r] = false; step[r] = heard[r]
       :: FAILS(r) -> step[r] = 0
       :: program[r] == computing && (step[r] == 0 || planted(save_begins_beside_a_step)) ->
          program[r] = saving
       :: program[r] == saving -> assert(step[r] == 0); program[r] = computing
       :: program[r] == computing -> program[r] = entering
       :: program[r] == entering && step[r] == 0 && (!is_due[r] || planted(restore_skips_a_due_mending)) ->
          program[r] = restoring; restore[r] = heard[r]
       :: TRIES_AGAIN(r) -> program[r] = entering
       :: program[r] == absent -> era++; program[r] = computing
       :: faults < FAULTS && ALL(IS_THERE) ->
          faults++; era++;
          step[r] = 0; is_due[r] = false;
          keepers[0] = keepers[0] & ~(1 << r); keepers[1] = keepers[1] & ~(1 << r);
          keepers[2] = keepers[2] & ~(1 << r);
          if :: program[r] = absent :: program[r] = computing fi
       :: COMMITS ->
          each(r) {
            step[r] = 0;
            if
            :: keepers[r] != 0 -> keepers[r] = (present == 7 -> 1 << r | 1 << (r + 1) % 3 : present)
            :: else
            fi
          }
       :: ALL(RESTORES) -> each(r) { program[r] = computing }
       :: else
       fi;
       assert(!ALL(RESTS) || COMMITS || ALL(IS_SAFE));
       assert(era == 0 || !(RESTORES(0) && is_due[0] && step[1] == era));
       r = 0
     }
  od
}
