// A takeover in the world's open batch: journal/decisions/replayed-batches.md. replay.pml has the
// rest of a replay, and batch.pml the rest of a batch.
//
// Three ranks make -DCALLS calls and the end. Each is a halo, which takes from the rank before, a short
// sum, or a sum that a spare hears. The last kind and the end are fences, and after a takeover any call
// may be one. A transfer gives its result as soon as its senders have begun it, so ranks get apart.
// Each rank's keeper is the next. -DFAULTS ranks die, one at a time, and a newcomer may once give
// another input. It checks that:
//
// 1. If the batch succeeds, all that each rank was given is made of the present lives' inputs.
// 2. A newcomer that has caught up has given the dead rank's inputs, and has had its results.
// 3. All go back only if a newcomer differs, and never once the batch has committed.
// 4. Every run ends, or goes back.

// -DBUG plants one of these. Beside each are the calls and faults that show it.
mtype = {
  batch_goes_on_where_it_stood,            // 2 1
  redone_results_are_not_compared,         // 2 1
  open_call_begins_before_the_comparison,  // 2 1
  digest_covers_only_the_fence,            // 2 1
  fence_does_not_wait_for_the_digest,      // 2 1
  fence_does_not_wait_for_the_spare,       // 2 1
  verdict_passes_no_fence,                 // 2 1
  spare_keeps_the_first_lifes_result,      // 2 2
  redone_fence_joins_no_record,            // 2 2
  second_takeover_begins_no_redo,          // 2 2
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define PLACES (CALLS + 1)
#define AT(rank, place) ((rank) * PLACES + (place))
#define ALL(test) (test(0) && test(1) && test(2))
#define WARD(rank) (((rank) + 2) % 3)
#define KEEPER(rank) (((rank) + 1) % 3)

#define HALO 0
#define SUM 1
#define HEARD 2
byte kind[PLACES];
bool has_census[PLACES];  // Since the last takeover. It stands for whatever else makes a fence.
#define IS_FENCE(place) ((place) == CALLS || kind[place] == HEARD || has_census[place])
#define SENDS_TO(sender, rank, place) (kind[place] != HALO || (sender) == WARD(rank))

// A result has a bit for each sender whose input was ODD, and a digest one for each such place.
#define USUAL 1
#define ODD 2
#define HELD 16
#define PART(inputs, sender, rank, place) \
  ((SENDS_TO(sender, rank, place) && inputs[AT(sender, place)] == ODD) << (sender))
#define RESULT(inputs, rank, place) \
  (HELD | PART(inputs, 0, rank, place) | PART(inputs, 1, rank, place) | PART(inputs, 2, rank, place))

// Each rank's program, and its record.
byte given[3 * PLACES], got[3 * PLACES], answered[3], joined[3];
byte redone[3];  // The result of a redo, until it has been compared.
byte kept[3 * PLACES];  // Of each rank, but on its keeper: its digest at each fence that has joined.
// Each rank's node.
byte place[3], fenced[3], begun[3 * PLACES], open_digest[3];
bool is_redoing[3], is_prepared[3];
byte committed;  // 1 + the last fence's place, at the top of its tree.
// The next spare.
byte heard[PLACES], hearing, hearing_at;

// A replay. The tape is what the newcomer is given for each call before `first`.
#define NOBODY 255
byte newcomer = NOBODY, first, tape[PLACES], dead_gave[PLACES], dead_got[PLACES];
bool has_gone_back, has_been_odd, is_later_life[3];
byte faults;
hidden byte r, c, fence, digest;

inline digest_of(rank, last) {
  digest = HELD;
  for (c : 0 .. last) {
    digest = digest | (given[AT(rank, c)] == ODD && (c == last || !planted(digest_covers_only_the_fence))) << c
  }
}

inline go_back() { assert(has_been_odd && committed < PLACES); has_gone_back = true }

inline join(rank) {
  joined[rank] = place[rank]; kept[AT(WARD(rank), place[rank] - 1)] = open_digest[rank]; open_digest[rank] = 0
}

inline take_result(rank) {
  c = place[rank]; place[rank]++; is_prepared[rank] = false;
  fenced[rank] = (IS_FENCE(c) -> place[rank] : fenced[rank]);
  if
  :: c < answered[rank] -> redone[rank] = RESULT(begun, rank, c)
  :: else ->
     got[AT(rank, c)] = RESULT(begun, rank, c); answered[rank]++;
     if :: IS_FENCE(c) -> join(rank) :: else fi
  fi
}

inline compare(rank) {
  if
  :: redone[rank] != got[AT(rank, place[rank] - 1)] && !planted(redone_results_are_not_compared) -> go_back()
  :: else ->
     if
     :: fenced[rank] == place[rank] && !planted(redone_fence_joins_no_record) -> join(rank)
     :: else
     fi
  fi;
  redone[rank] = 0
}

inline spare_keeps() {
  c = hearing_at;
  heard[c] = (heard[c] && planted(spare_keeps_the_first_lifes_result) -> heard[c] : hearing);
  hearing = 0; hearing_at = 0
}

inline recall(rank, value) {
  given[AT(rank, answered[rank])] = value;
  digest_of(rank, answered[rank]);
  c = answered[rank];
  if
  :: kept[AT(rank, c)] && kept[AT(rank, c)] != digest -> go_back()
  :: else -> got[AT(rank, c)] = tape[c]; answered[rank]++
  fi
}

#define RUNS (!has_gone_back && newcomer == NOBODY)
#define MAY_ISSUE(rank) (RUNS && answered[rank] < PLACES && !given[AT(rank, answered[rank])])
#define MAY_RECALL(rank) (!has_gone_back && newcomer == rank && answered[rank] < first)
#define MAY_BE_ODD(rank) (is_later_life[rank] && !has_been_odd && answered[rank] < CALLS)
#define IS_OPEN(rank) (RUNS && place[rank] < PLACES && begun[AT(rank, place[rank])])
#define HAS_BEGUN_HERE(rank) begun[AT(rank, place[self])]
#define HAS_SENT(rank) (HAS_BEGUN_HERE(rank) || !SENDS_TO(rank, self, place[self]))

proctype holder(byte self) {
end:
  do
  :: d_step { MAY_ISSUE(self) -> given[AT(self, answered[self])] = USUAL }
  :: d_step { MAY_ISSUE(self) && MAY_BE_ODD(self) -> has_been_odd = true; given[AT(self, answered[self])] = ODD }
  :: d_step { MAY_RECALL(self) -> recall(self, USUAL); skip }
  :: d_step { MAY_RECALL(self) && MAY_BE_ODD(self) -> has_been_odd = true; recall(self, ODD); skip }

  // A rank posts one redo at a time, and then says that it is done.
  :: d_step { RUNS && place[self] < PLACES && !begun[AT(self, place[self])] && given[AT(self, place[self])] &&
              (place[self] < answered[self] -> is_redoing[self] && !redone[self] : !is_redoing[self]) ->
              begun[AT(self, place[self])] = given[AT(self, place[self])] }
  :: d_step { !has_gone_back && redone[self] && place[self] <= answered[self] -> compare(self) }
  :: d_step { RUNS && is_redoing[self] && place[self] == answered[self] &&
              (!redone[self] || planted(open_call_begins_before_the_comparison)) -> is_redoing[self] = false }

  :: d_step { IS_OPEN(self) && !IS_FENCE(place[self]) && ALL(HAS_SENT) -> take_result(self) }
  :: d_step { IS_OPEN(self) && IS_FENCE(place[self]) && HAS_BEGUN_HERE(WARD(self)) && !open_digest[self] ->
              digest_of(WARD(self), place[self]); open_digest[self] = digest }
  :: d_step { IS_OPEN(self) && IS_FENCE(place[self]) && ALL(HAS_BEGUN_HERE) && !is_prepared[self] &&
              (open_digest[self] || planted(fence_does_not_wait_for_the_digest)) -> is_prepared[self] = true }
  :: d_step { IS_OPEN(self) && committed == place[self] + 1 -> take_result(self) }
  od
}

#define IS_IN_FENCE(rank) (IS_OPEN(rank) && place[rank] == place[0] && committed <= place[0])
#define IS_PREPARED(rank) (IS_IN_FENCE(rank) && is_prepared[rank])
#define IS_DONE(rank) (answered[rank] == PLACES)

inline take_over(dead) {
  faults++;
  first = 0;
  for (r : 0 .. 2) { first = (r != dead && fenced[r] > first -> fenced[r] : first) }
  if :: hearing && hearing_at < first -> spare_keeps() :: else fi;
  for (r : 0 .. 2) {
    if :: r != dead && place[r] < first && !planted(verdict_passes_no_fence) -> take_result(r) :: else fi
  }
  for (r : 0 .. 2) {
    if
    :: r != dead && redone[r] -> compare(r)
    :: else
    fi
  }
  for (c : 0 .. CALLS) {
    dead_gave[c] = given[AT(dead, c)]; dead_got[c] = RESULT(given, dead, c);
    tape[c] = (kind[c] == HEARD -> heard[c] : (kind[c] == SUM -> got[AT(KEEPER(dead), c)] : dead_got[c]))
  }
  for (r : 0 .. 2) {
    assert(has_gone_back || r == dead || joined[r] == first);
    if
    :: r == dead || !planted(batch_goes_on_where_it_stood) ->
       place[r] = first;
       for (c : first .. CALLS) { begun[AT(r, c)] = 0 }
    :: else
    fi;
    is_redoing[r] = (planted(second_takeover_begins_no_redo) && faults > 1 -> is_redoing[r] : true);
    fenced[r] = first; is_prepared[r] = false; open_digest[r] = 0
  }
  for (c : 0 .. CALLS) { given[AT(dead, c)] = 0; got[AT(dead, c)] = 0 }
  answered[dead] = 0; joined[dead] = first; redone[dead] = 0; is_later_life[dead] = true;
  hearing = 0; hearing_at = 0; committed = first; newcomer = dead
}

inline free_world() {
  for (c : 0 .. CALLS) {
    assert(c >= first || given[AT(newcomer, c)] == dead_gave[c] && got[AT(newcomer, c)] == dead_got[c]);
    tape[c] = 0; dead_gave[c] = 0; dead_got[c] = 0
  }
  // A keeper gets the digests that it lacks.
  for (fence : 0 .. CALLS) {
    digest_of(WARD(newcomer), fence);
    kept[AT(WARD(newcomer), fence)] = (kept[AT(newcomer, fence)] && fence < first -> digest : 0)
  }
  newcomer = NOBODY
}

// Once a survivor has the end's outcome, the batch is a call like any other of replay.pml.
#define MAY_DIE (RUNS && faults < FAULTS && committed < PLACES)

proctype nodes() {
end:
  do
  :: d_step { ALL(IS_IN_FENCE) && kind[place[0]] == HEARD && !hearing ->
              hearing = RESULT(begun, 0, place[0]); hearing_at = place[0] }
  :: d_step { ALL(IS_PREPARED) && (kind[place[0]] != HEARD || hearing && hearing_at == place[0] ||
                                   planted(fence_does_not_wait_for_the_spare)) -> committed = place[0] + 1 }
  // It may see the commit though no survivor does.
  :: d_step { RUNS && hearing && hearing_at < committed -> spare_keeps() }
  :: atomic {
       MAY_DIE;
       if
       :: d_step { take_over(0) }
       :: d_step { take_over(1) }
       :: d_step { take_over(2) }
       fi;
       if
       :: first < CALLS -> has_census[first] = !has_census[first]
       :: skip
       fi
     }
  :: d_step { !has_gone_back && newcomer != NOBODY && answered[newcomer] == first -> free_world() }
  od
}

init {
  byte i;
  atomic {
    for (i : 0 .. CALLS - 1) { if :: kind[i] = HALO :: kind[i] = SUM :: kind[i] = HEARD fi }
    kind[CALLS] = SUM;
    run holder(0); run holder(1); run holder(2); run nodes()
  }
  timeout;
  d_step {
    assert(has_gone_back || ALL(IS_DONE));
    for (r : 0 .. 2) {
      for (c : 0 .. CALLS) { assert(has_gone_back || got[AT(r, c)] == RESULT(given, r, c)) }
    }
    skip
  }
}
