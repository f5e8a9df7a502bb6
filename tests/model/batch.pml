/* One batch on three nodes, after src/engine/batch_run.cpp, batch_history.cpp and inquest.cpp.
 * recovery.pml has the agreement and stream.pml the resending, so here a new map is only this: each
 * node freezes, there is a verdict, and each installs it. Data may be lost at any time, so a reader
 * gets it only for as long as its writer keeps it.
 *
 * The call tree is a line, with node 0 at its top. A program is up to CALLS calls and then the end.
 * In a `shift` each node needs only the one before it, so node 0 can run ahead. A `sum` needs all.
 * One rank may stray from the program at any one place. A call is a fence if LEAD calls have passed
 * since the last fence or sum.
 *
 * -DFAULTS is how many new maps there may be, one of which may follow a death. The assertions are
 * the promises. */

#define NODES 3
#define CALLS 3
#define LEAD 2
#define NONE 255
#define ALL(test) (test(0) && test(1) && test(2))
#define ANY(test) (test(0) || test(1) || test(2))

mtype = { shift, sum, the_end, success, mismatch, membership_changed };

mtype program[CALLS + 1], stray_call;
byte stray_node, stray_place;
#define call_of(n, p) ((n) == stray_node && (p) == stray_place -> stray_call : program[p])
/* A label's check covers its sender's calls up to its place. */
#define has_strayed(n, p) ((n) == stray_node && (p) >= stray_place)
#define same_check(a, b, p) (has_strayed(a, p) == has_strayed(b, p))

byte begun[NODES], done[NODES];  /* So many calls. */
byte kept_from[NODES];           /* It keeps the data of calls from this place on. */
byte agreed[NODES];              /* So many calls are known to be the same on all. */
byte fences_end[NODES];          /* The place after the last fence that it has passed. */
bit prepared[NODES];             /* For the fence that it is in, under this map. */
byte committed;                  /* 1 + the place of the last fence committed under this map. */
mtype outcome[NODES];
byte blamed_place[NODES];

byte reported[NODES];            /* Under this map, `reached` has gone up for places below this. */
byte differs_at[NODES] = NONE;   /* The place that it reported as differing. */
byte halted_at[NODES] = NONE;
bit has_findings[NODES], inquest_committed;

bit frozen[NODES], owes_install[NODES], is_dead[NODES];
byte faults, verdict_fences_end, verdict_place;
mtype verdict;

#define in_call(n) (begun[n] > done[n])
#define own_call(n) call_of(n, done[n])
#define is_fence(n) (own_call(n) == the_end || done[n] - agreed[n] >= LEAD)
#define awake(n) (!frozen[n] && !is_dead[n] && !outcome[n])
#define works(n) (awake(n) && halted_at[n] == NONE)
#define offers(w) ((w) == self || (begun[w] > done[self] && kept_from[w] <= done[self] && \
                   !frozen[w] && !is_dead[w] && !outcome[w] && same_check(w, self, done[self])))
#define has_data (own_call(self) == the_end || (own_call(self) == sum && ALL(offers)) || \
                  (own_call(self) == shift && (self == 0 || offers(self - 1))))
#define matches(w) (begun[w] > done[self] && same_check(w, self, done[self]) && !owes_install[w])
#define is_prepared_here(w) (prepared[w] && done[w] == done[self] && !owes_install[w])
#define holds_findings(w) (has_findings[w] && !owes_install[w])

inline finish_call(n) {
  /* A result comes only from calls that agree. */
  assert(own_call(n) != sum || stray_place > done[n]);
  assert(own_call(n) != shift || n == 0 || same_check(n, n - 1, done[n]));
  done[n]++
}

inline conclude(n, how, place) {
  assert(how != success || (stray_place == NONE && own_call(n) == the_end));
  assert(how != mismatch || place == stray_place);
  outcome[n] = how; blamed_place[n] = place
}

inline pass_fence(n) {
  assert(in_call(n) && prepared[n]);
  finish_call(n);
  kept_from[n] = done[n]; agreed[n] = done[n]; fences_end[n] = done[n]; prepared[n] = 0
}

#define next_report (reported[self] > agreed[self] -> reported[self] : agreed[self])
#define has_child (self < NODES - 1)
#define CHILD (has_child -> self + 1 : self)
#define child_has_reported (!has_child || (reported[CHILD] > next_report && !owes_install[CHILD]))
#define child_differs (has_child && (differs_at[CHILD] == next_report || \
                                     !same_check(self, CHILD, next_report)))

proctype Node(byte self) {
end:
  do
  :: d_step { works(self) && !in_call(self) -> begun[self]++;
              /* Memory is bounded. */
              assert(begun[self] - agreed[self] <= LEAD + 1 && agreed[self] - kept_from[self] <= 1) }
  :: d_step { works(self) && in_call(self) && !is_fence(self) && has_data ->
              if
              :: own_call(self) == sum -> kept_from[self] = done[self]; agreed[self] = done[self] + 1
              :: else
              fi;
              finish_call(self) }
  :: d_step { works(self) && in_call(self) && is_fence(self) && !prepared[self] && has_data &&
              ALL(matches) -> prepared[self] = 1 }
  :: d_step { self == 0 && works(self) && committed <= done[self] && ALL(is_prepared_here) ->
              committed = done[self] + 1 }
  :: d_step { works(self) && prepared[self] && committed == done[self] + 1 ->
              if :: own_call(self) == the_end -> conclude(self, success, NONE) :: else -> pass_fence(self) fi;
              skip }

  /* `reached` goes up for each call that is not known to be agreed, however far its node has got. */
  :: d_step { works(self) && differs_at[self] == NONE && next_report < begun[self] &&
              child_has_reported ->
              if :: child_differs -> differs_at[self] = next_report :: else fi;
              reported[self] = next_report + 1 }
  :: d_step { works(self) && self == 0 && differs_at[0] != NONE -> halted_at[0] = differs_at[0] }
  :: d_step { works(self) && self > 0 && halted_at[self - 1] != NONE && !owes_install[self - 1] ->
              halted_at[self] = halted_at[self - 1];
              assert(agreed[self] <= halted_at[self] && halted_at[self] < begun[self]) }
#define is_halted(w) (halted_at[w] != NONE && !owes_install[w])
  :: d_step { awake(self) && !has_findings[self] && ALL(is_halted) -> has_findings[self] = 1 }
  :: d_step { self == 0 && awake(self) && !inquest_committed && ALL(holds_findings) ->
              inquest_committed = 1 }
  :: d_step { awake(self) && has_findings[self] && inquest_committed ->
              conclude(self, mismatch, halted_at[self]) }

#define freezes(w) (frozen[w] && !owes_install[w])
  :: d_step { !frozen[self] && !is_dead[self] && ANY(freezes) -> frozen[self] = 1 }
  :: d_step { owes_install[self] ->
              if
              :: outcome[self]
              :: !outcome[self] && verdict -> conclude(self, verdict, verdict_place)
              :: !outcome[self] && !verdict && verdict_fences_end > done[self] -> pass_fence(self)
              :: else
              fi;
              prepared[self] = 0; reported[self] = 0; differs_at[self] = NONE;
              halted_at[self] = NONE; has_findings[self] = 0;
              frozen[self] = 0; owes_install[self] = 0 }
  od
}

#define is_calm(w) (!frozen[w])
#define has_reported(w) (is_dead[w] || freezes(w))
#define is_lost(w) (is_dead[w])
#define ends_well(w) (is_dead[w] || (prepared[w] && own_call(w) == the_end))
#define ends_badly(w) (is_dead[w] || has_findings[w])

proctype Recovery() {
  byte n;
end:
  do
  :: atomic { faults < FAULTS && ALL(is_calm) && !ANY(is_lost) -> faults++;
              if :: n = 0 :: n = 1 :: n = 2 fi;
              if :: frozen[n] = 1 :: is_dead[n] = 1; frozen[(n + 1) % NODES] = 1 fi; n = 0 }
  :: d_step { ANY(freezes) && ALL(has_reported) ->
              verdict = (ANY(is_lost) -> membership_changed : 0); verdict_place = NONE;
              if :: ALL(ends_well) -> verdict = success :: else fi;
              verdict_fences_end = 0; committed = 0; inquest_committed = 0;
              for (n : 0 .. NODES - 1) {
                if
                :: !is_dead[n] && ALL(ends_badly) -> verdict = mismatch; verdict_place = halted_at[n]
                :: else
                fi;
                if
                :: !is_dead[n] && fences_end[n] > verdict_fences_end -> verdict_fences_end = fences_end[n]
                :: else
                fi
              };
              for (n : 0 .. NODES - 1) {
                if
                :: !is_dead[n] && outcome[n] -> verdict = outcome[n]; verdict_place = blamed_place[n]
                :: else
                fi;
                owes_install[n] = !is_dead[n]
              };
              n = 0 }
  od
}

#define has_ended(w) (is_dead[w] || outcome[w])
/* Even a node that died after its outcome had the one that the others get. */
#define alike(a, b) (!outcome[a] || !outcome[b] || \
                     (outcome[a] == outcome[b] && blamed_place[a] == blamed_place[b]))

init {
  byte p;
  atomic {
    for (p : 0 .. CALLS - 1) { if :: program[p] = shift :: program[p] = sum fi };
    program[CALLS] = the_end;
    if
    :: stray_node = NONE; stray_place = NONE
    :: select (stray_node : 0 .. 2); select (stray_place : 0 .. 2);
       if
       :: stray_call = (program[stray_place] == sum -> shift : sum)
       :: stray_call = the_end
       fi
    fi;
    p = 0;
    run Node(0); run Node(1); run Node(2); run Recovery()
  };
  timeout;
  assert(ALL(has_ended));  /* Nothing hangs. */
  assert(alike(0, 1) && alike(1, 2) && alike(0, 2));
  /* A new map without a death only delays. */
  assert(ANY(is_lost) || outcome[0] == (stray_place == NONE -> success : mismatch))
}
