// The images that a mover sends to its idle home: src/checkpoint/hand_over.cpp.
//
// They count as no copy, so checkpoints.pml holds as it is. Here there are up to -DSAVES saves. After
// each, the image of rank 0 may be sent home, in a call that may fail. The move may be put off, and
// the home may be restarted, or at any time be given rank 0 or another. It checks that:
//
// 1. A newcomer that takes its image from its node gets its own, whole, of the confirmed checkpoint.
// 2. A move that nothing has disturbed needs no fetch.
//
// -DBUG plants one of these. Beside each are the saves that show it.
mtype = {
  image_of_an_earlier_save_counts,  // 2
  any_rank_takes_the_image,         // 1
  image_is_kept_before_the_commit,  // 1
  image_goes_with_the_old_record,   // 1
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define TORN 255
byte next = 1, saves, base, confirmed;  // The numbers of calls, and the count of saves so far.
byte kept_from, kept;                   // The call that brought the image, and which save's it is.
bool is_undisturbed;

active proctype job() {
  byte rank;
  do
  :: saves < SAVES -> saves++; base = next; confirmed = next + 2; next = confirmed; is_undisturbed = false
  :: saves > 0 && next == confirmed ->
     if
     :: kept_from = next; kept = saves; is_undisturbed = true
     :: planted(image_is_kept_before_the_commit) -> kept_from = next; kept = TORN
     :: skip
     fi;
     next++
  // A later call is announced, with its base.
  :: kept_from != 0 && (kept_from < base || planted(image_goes_with_the_old_record)) -> kept_from = 0
  :: kept_from = 0; is_undisturbed = false  // The home is restarted.
  :: saves > 0 -> break
  od;
  select(rank : 0 .. 1);
  if
  :: kept_from != 0 && (kept_from >= confirmed || planted(image_of_an_earlier_save_counts)) &&
     (rank == 0 || planted(any_rank_takes_the_image)) -> assert(kept == saves && rank == 0)
  :: else -> assert(rank != 0 || !is_undisturbed)
  fi
}
