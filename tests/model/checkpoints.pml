// Checkpoints in memory: src/engine/era.hpp, src/checkpoint/checkpoints.cpp and hand_over.cpp.
//
// recovery.pml shows that a collective has one outcome and a rank one holder. So here a collective
// commits in one step, and so does a decision. But each rank hears of either when it pleases, and
// any rank may repeat a failed call instead of restoring.
//
// Each timestep is a sum of ranks 0 and 1, on a communicator of their own, and then a save.
// One save may move a living rank, whose node may yet decline. That is no death.
// Restores may or may not rely on stand-ins. It checks that:
//
// 1. No sum holds two timesteps, and none succeeds while a rank lacks its state.
// 2. A restore gives each rank its own state, from the newest save that committed.
// 3. After a restore, each rank's copy is on another.
// 4. A restore finds nothing only if nothing was saved, or two ranks died since it was last whole.
// 5. Calls that meet are the same call, and nobody waits for ever.
#define RANKS 3
#define STEPS 2
#define ALL(test) (test(0) && test(1) && test(2))
#define NOTHING 0
#define IMAGE(rank, timestep) (1 + (timestep) * RANKS + (rank))
#define OWNER(image) (((image) - 1) % RANKS)
#define TIMESTEP(image) (((image) - 1) / RANKS)
// A takeover moves a rank, so each era has other partners.
#define PARTNER(rank) (((rank) + 1 + era % 2) % RANKS)

mtype = { none, sum, save, survey, fetch, remake, entrust, move, success, restore_needed, no_checkpoint };

byte era;  // Of the nodes.
mtype call[RANKS] = none, outcome[RANKS] = none;
byte stamp[RANKS], restored[RANKS], restoring[RANKS];
byte step[RANKS], own[RANKS], copy[RANKS], draft[RANKS], received[RANKS];
byte escrow[RANKS], mover[RANKS] = RANKS;  // That the last save named, or RANKS.
byte next_escrow[RANKS];  // Once a step of a restore has succeeded.
bool has_moved, has_stand_ins;
bool is_new[RANKS];  // Another process has taken the rank, and begins at the top.
// Only the checks read these.
byte confirmed, deaths_since_whole;
bool any_confirmed, lacks_state[RANKS];

inline collective(kind, in_era) {
  atomic { call[self] = kind; stamp[self] = in_era; outcome[self] = none }
  outcome[self] != none
}

inline replace(rank) {
  era++;
  call[rank] = none; outcome[rank] = none; stamp[rank] = 0; restored[rank] = 0; restoring[rank] = 0;
  step[rank] = 0; own[rank] = NOTHING; copy[rank] = NOTHING; draft[rank] = NOTHING;
  received[rank] = NOTHING; escrow[rank] = NOTHING; next_escrow[rank] = NOTHING; mover[rank] = RANKS;
  is_new[rank] = true; lacks_state[rank] = true
}

active [RANKS] proctype program() {
  byte self = _pid;
  goto saving;
again:
  {
    is_new[self] == false;
failed:
    if
    :: goto timestep
    :: skip
    fi;
restore:
    restoring[self] = era;
    collective(survey, restoring[self]);
    if
    :: outcome[self] == restore_needed -> goto restore
    :: outcome[self] == no_checkpoint -> goto end_of_program
    :: else
    fi;
    collective(fetch, restoring[self]);
    if
    :: outcome[self] == restore_needed -> goto restore
    :: else -> d_step {
         own[self] = (own[self] == NOTHING -> received[self] : own[self]);
         escrow[self] = next_escrow[self]; next_escrow[self] = NOTHING
       }
    fi;
    collective(remake, restoring[self]);
    if
    :: outcome[self] == restore_needed -> goto restore
    :: else
    fi;
    d_step {
      copy[self] = received[self];
      escrow[self] = next_escrow[self]; next_escrow[self] = NOTHING;
      assert(own[self] == IMAGE(self, confirmed));
      step[self] = TIMESTEP(own[self]);
      restored[self] = restoring[self]
    }
timestep:
    if
    :: self < 2 ->
       collective(sum, restored[self]);
       if
       :: outcome[self] != success -> goto failed
       :: else
       fi
    :: else
    fi;
    step[self] = (step[self] + 1) % (STEPS + 1);
saving:
    draft[self] = IMAGE(self, step[self]);
    collective(save, restored[self]);
    if
    :: outcome[self] != success -> goto failed
    :: else -> d_step { own[self] = draft[self]; copy[self] = received[self]; escrow[self] = NOTHING }
    fi;
    if
    :: mover[self] == RANKS -> goto timestep
    :: else -> collective(entrust, restored[self])
    fi;
    if
    :: outcome[self] != success -> goto timestep
    :: else -> escrow[self] = received[self]
    fi;
    if
    :: mover[self] == self -> d_step { replace(self) }
    :: skip
    fi;
    collective(move, restored[self]);
    if
    :: outcome[self] != success -> goto failed
    :: else
    fi;
    goto timestep;
end_of_program:
    false
  } unless {
    d_step {
      is_new[self];
      is_new[self] = false
    }
    goto again
  }
}

#define CALLS(rank, kind) (call[rank] == kind && stamp[rank] == era)
#define ON_WORLD(rank) (call[rank] != none && call[rank] != sum && stamp[rank] == era)
#define IS_OF(image, rank) (image != NOTHING && OWNER(image) == rank)
#define HAS_COPY(keeper, rank) (IS_OF(copy[keeper], rank) || IS_OF(escrow[keeper], rank))
#define IS_COPIED(rank) (HAS_COPY(0, rank) || HAS_COPY(1, rank) || HAS_COPY(2, rank))
#define IS_HELD(rank) (own[rank] != NOTHING || IS_COPIED(rank))
#define IS_THIRD(image) (image == copy[0] || image == copy[1] || image == copy[2])
#define IS_SURVEYING(rank) CALLS(rank, survey)
#define HAS_STATE(rank) !lacks_state[rank]
#define WAITS(rank) (call[rank] != none)
#define IS_SAVING(rank) CALLS(rank, save)

inline answer(rank, how) { call[rank] = none; outcome[rank] = how }

active proctype nodes() {
  byte r, k, faults, wishes = RANKS;
end_of_job:
  do
  :: d_step {
       (WAITS(0) && stamp[0] != era) || (WAITS(1) && stamp[1] != era) || (WAITS(2) && stamp[2] != era);
       for (r : 0 .. RANKS - 1) {
         if
         :: WAITS(r) && stamp[r] != era -> answer(r, restore_needed)
         :: else
         fi
       }
       r = 0
     }
  :: d_step {
       CALLS(0, sum) && CALLS(1, sum);
       assert(step[0] == step[1] && ALL(HAS_STATE));
       answer(0, success); answer(1, success)
     }
  :: d_step {
       ALL(ON_WORLD);
       assert(call[0] == call[1] && call[1] == call[2]);
       if
       :: call[0] == survey && !ALL(IS_HELD) ->
          assert(!any_confirmed || deaths_since_whole > 1);
          k = no_checkpoint
       :: else ->
          for (r : 0 .. RANKS - 1) {
            if
            :: call[0] == fetch && escrow[r] != NOTHING -> received[OWNER(escrow[r])] = escrow[r]
            :: call[0] == entrust -> received[r] = NOTHING
            :: else
            fi
          }
          for (r : 0 .. RANKS - 1) {
            if
            :: call[0] == save ->
               assert(step[r] == step[0]); received[PARTNER(r)] = draft[r]; mover[r] = wishes
            // Of three ranks, the stand-in is the one that holds neither of an image's two copies.
            :: call[0] == entrust && PARTNER(r) == mover[r] -> received[3 - r - mover[r]] = own[r]
            :: call[0] == entrust && r == PARTNER(mover[r]) -> received[3 - r - mover[r]] = copy[r]
            :: call[0] == fetch && copy[r] != NOTHING -> received[OWNER(copy[r])] = copy[r]
            :: call[0] == remake -> received[PARTNER(r)] = own[r]; lacks_state[r] = false
            :: else
            fi
          }
          for (r : 0 .. RANKS - 1) {
            if
            :: call[0] == fetch ->
               next_escrow[r] = escrow[r];
               for (k : 0 .. RANKS - 1) {
                 if
                 :: has_stand_ins && k != r && own[r] != NOTHING && escrow[r] == NOTHING &&
                    own[k] != NOTHING && !IS_COPIED(k) -> next_escrow[r] = own[k]
                 :: else
                 fi
               }
            :: call[0] == remake && has_stand_ins && ALL(IS_COPIED) ->
               received[r] = copy[r];
               next_escrow[r] = (IS_THIRD(escrow[r]) -> NOTHING : escrow[r])
            :: else
            fi
          }
          if
          :: call[0] == save -> confirmed = step[0]; any_confirmed = true; deaths_since_whole = 0; wishes = RANKS
          :: call[0] == remake -> deaths_since_whole = 0
          :: else
          fi;
          k = success
       fi;
       answer(0, k); answer(1, k); answer(2, k);
       r = 0; k = 0
     }
  :: atomic {
       faults < FAULTS;
       select(r : 0 .. 2);
       faults++; deaths_since_whole++;
       replace(r);
       r = 0
     }
  :: atomic { MOVES && !has_moved && ALL(IS_SAVING); has_moved = true; select(wishes : 0 .. 2) }
  :: atomic { !has_stand_ins && ALL(IS_SURVEYING); has_stand_ins = true }
  // Only a program that has given up may leave the others waiting.
  :: timeout ->
     assert(outcome[0] == no_checkpoint || outcome[1] == no_checkpoint || outcome[2] == no_checkpoint);
     do :: r = 1 - r od  // So Spin does not call that a deadlock.
  od
}
