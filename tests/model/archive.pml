// Rounds of copies to a run's archive: src/storage/archive.hpp.
//
// Each round is of two ranks, and copies one checkpoint. All rounds run at once, as those of an old
// attempt behind a cut may, and a rank that is never scheduled again has lost its power. The
// archive begins with checkpoint 0, and is to hold one. It checks that:
//
// 1. A checkpoint that the archive lists has every rank's part.
// 2. It always lists one.
// 3. A checkpoint goes only for one that was listed after its round began. Stamps do not show that:
//    here each round's is lower than the last, as after going back or after a backup is put back.
//
// -DBUG plants one of these. Beside each are the rounds that show it.
mtype = {
  one_part_is_enough,               // 1
  thinning_out_comes_first,         // 1
  all_others_are_thinned_out,       // 2
  a_partial_one_is_emptied_in_place, // 2
  stamps_give_the_order,            // 1
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define ALL 3
mtype = { none, partial, whole };
mtype name[ROUNDS + 1] = none;  // Of each round's folder.
byte parts[ROUNDS + 1];         // A bit for each rank.
byte listed = 1;                // A bit for each round whose folder is named as whole.
byte turn[ROUNDS + 1];          // In its description.
byte listed_before[ROUNDS + 1]; // Only the check reads this: `listed`, as the round began.

#define IS_BEFORE(one, next) \
  (planted(stamps_give_the_order) -> one > next : turn[one] < turn[next] || turn[one] == turn[next] && one > next)
#define TURN_AFTER(last) (turn[last] + (round > last))
#define IS_FOLLOWED_BY(next) (next <= ROUNDS && (seen >> next & 1) && IS_BEFORE(other, next % (ROUNDS + 1)))

inline thin_out() {
  seen = listed;
  for (other : 0 .. ROUNDS) {
    atomic {
      if
      :: (seen >> other & 1) &&
         (planted(all_others_are_thinned_out) -> other != round :
          IS_FOLLOWED_BY(0) || IS_FOLLOWED_BY(1) || IS_FOLLOWED_BY(2) || IS_FOLLOWED_BY(3)) ->
        assert(other == 0 || seen & ~listed_before[other] & ~(1 << other));
        name[other] = none; parts[other] = 0; listed = listed & ~(1 << other);
        assert(listed != 0)
      :: else
      fi
    }
  }
}

proctype rank(byte round; byte self) {
  byte other, seen;
  for (other : 1 .. round - 1) {
    if
    :: planted(a_partial_one_is_emptied_in_place) && name[other] == partial ->
      atomic { parts[other] = 0; assert(name[other] != whole) }
    :: else -> atomic { if :: name[other] == partial -> name[other] = none; parts[other] = 0 :: else fi }
    fi
  }
  atomic { if :: name[round] == none -> name[round] = partial; listed_before[round] = listed :: else fi }
  atomic { if :: name[round] == partial -> parts[round] = parts[round] | 1 << self :: else -> goto end fi }
  if :: parts[round] == ALL || planted(one_part_is_enough) :: else -> goto end fi;
  if :: planted(thinning_out_comes_first) -> atomic { listed = listed & ~1; assert(listed != 0) } :: else fi;
  seen = 0;
  d_step {
    for (other : 0 .. ROUNDS) { if :: listed >> other & 1 && TURN_AFTER(other) > seen -> seen = TURN_AFTER(other) :: else fi }
  }
  atomic {
    if
    :: name[round] == partial ->
      turn[round] = seen; name[round] = whole; listed = listed | 1 << round; assert(parts[round] == ALL)
    :: else -> goto end
    fi
  }
  thin_out();
end:
}

init {
  byte round;
  atomic {
    name[0] = whole; parts[0] = ALL;
    for (round : 1 .. ROUNDS) { run rank(round, 0); run rank(round, 1) }
  }
}
