// The older checkpoints on a run's disks: src/storage/kept_checkpoints.hpp and going_back.hpp.
//
// disks.pml shows that attempts take turns, and that each begins from the newest record. So here
// one runs at a time, on two disks that work at their own pace. The power may fail between any two
// steps, and the operator may then take the run back to a kept checkpoint. It checks that:
//
// 1. Of the checkpoints that any disk lists as kept, the newest KEEP are on every disk.
// 2. One to which the run has gone back stays on every disk.
// 3. After going back, none goes until the run has confirmed another.
// 4. A disk that thins them out has KEEP left, beside the run's newest.
//
// -DBUG plants one of these. Beside each are the saves and the power cuts that show it.
mtype = {
  links_follow_the_record,            // 2 1
  a_partial_one_counts,               // 3 1
  the_confirmed_partial_one_goes,     // 2 1
  a_held_one_is_thinned_out,          // 4 1
  going_back_thins_out,               // 4 1
  going_back_forgets_the_newest,      // 3 1
  the_newest_is_counted,              // 3 1
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define KEEP 2
#define BIT(checkpoint) (1 << (checkpoint))
#define ON(disk) (partial[disk] | kept[disk])
#define ON_ALL(set) (((set) & ~(ON(0) & ON(1))) == 0)
#define COUNT(set) (((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) + ((set) >> 5 & 1))
#define IS_AMONG_NEWEST(c, set) (COUNT((set) & ~(BIT(c) - 1)) <= KEEP)
#define COUNTED(disk) \
  (planted(a_partial_one_counts) -> ON(disk) : (planted(the_newest_is_counted) -> kept[disk] : kept[disk] & ~BIT(own)))
#define IS_SAFE(c) (!(listed & BIT(c)) || !IS_AMONG_NEWEST(c, listed) || ON_ALL(BIT(c)))

mtype = { writing, recording, tidying };
byte partial[2], kept[2], held;  // A bit for each checkpoint.
byte recorded, saves, cuts;      // The newest record's checkpoint, and two counts.
byte own;                        // The checkpoint of the attempt's present phase.
bool is_own_new, keeps;          // Whether this attempt wrote that, and is to keep it.
mtype phase = tidying;
byte step[2] = 9;                // How far each disk is in the phase. 9 is the end.
byte listed, passed_over;        // Only the checks read these.

inline check() {
  assert(IS_SAFE(1) && IS_SAFE(2) && IS_SAFE(3) && IS_SAFE(4) && IS_SAFE(5));
  assert(ON_ALL(held) && ON_ALL(passed_over))
}
inline begin(next) { phase = next; step[0] = 0; step[1] = 0 }
inline thin_out() {
  for (c : 1 .. SAVES) {
    if
    :: kept[disk] & BIT(c) && c != own && !IS_AMONG_NEWEST(c, COUNTED(disk)) &&
       (!(held & BIT(c)) || planted(a_held_one_is_thinned_out)) ->
      kept[disk] = kept[disk] & ~BIT(c);
      assert(COUNT(kept[disk] & ~BIT(own)) >= KEEP)
    :: else
    fi
  }
  c = 0
}

active [2] proctype disks() {
  byte disk = _pid, c;
end:
  do
  :: d_step {
      phase == writing && step[disk] == 0 ->
      partial[disk] = partial[disk] | (keeps && !planted(links_follow_the_record)) << own;
      if :: planted(a_partial_one_counts) -> thin_out() :: else fi;
      step[disk] = 9; check()
    }
  :: d_step {
      phase == recording && step[disk] == 0 ->
      partial[disk] = partial[disk] | (keeps && planted(links_follow_the_record)) << own;
      recorded = own; step[disk] = 9
    }
  :: d_step {
      phase == tidying && step[disk] == 0 ->
      if
      :: partial[disk] & BIT(own) && (is_own_new || !planted(the_confirmed_partial_one_goes)) ->
        kept[disk] = kept[disk] | BIT(own); listed = listed | BIT(own)
      :: else
      fi;
      step[disk]++; check()
    }
  :: d_step { phase == tidying && step[disk] == 1 -> partial[disk] = 0; step[disk]++; check() }
  :: d_step {
      phase == tidying && step[disk] == 2 ->
      if :: is_own_new || planted(going_back_thins_out) -> thin_out() :: else fi;
      step[disk] = 9; check()
    }
  od
}

#define ALL_ARE_DONE (step[0] == 9 && step[1] == 9)
inline go_back() {
  select(own : 1 .. SAVES);
  if
  :: (kept[0] | kept[1]) & BIT(own) && ON_ALL(BIT(own)) ->
    passed_over = (ON(0) & ON(1) & listed) | BIT(recorded);
    if
    :: planted(going_back_forgets_the_newest)
    :: else -> kept[0] = kept[0] | BIT(recorded); kept[1] = kept[1] | BIT(recorded); listed = listed | BIT(recorded)
    fi;
    kept[0] = kept[0] | BIT(own) | (partial[0] & listed); kept[1] = kept[1] | BIT(own) | (partial[1] & listed);
    held = held | BIT(own); recorded = own; check()
  :: else
  fi
}

active proctype attempts() {
end:
  do
  :: atomic {
      ALL_ARE_DONE && phase == tidying && saves < SAVES ->
      saves++; own = saves; is_own_new = true;
      if :: keeps = true :: keeps = false fi;
      begin(writing)
    }
  :: atomic { ALL_ARE_DONE && phase == writing -> begin(recording) }
  :: atomic {
      ALL_ARE_DONE && phase == recording ->
      if :: is_own_new -> passed_over = 0 :: else fi;
      begin(tidying)
    }
  :: atomic {
      cuts < CUTS -> cuts++;
      if :: go_back() :: skip fi;
      own = recorded; is_own_new = false; keeps = false; begin(recording)
    }
  od
}
