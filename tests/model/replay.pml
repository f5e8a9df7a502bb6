// A newcomer redoes a dead rank's timesteps alone: journal/decisions/replay.md.
// replayed_batch.pml has a takeover in an open batch.
//
// -DRANKS is 3 or 4, one to a node. One or two spares listen. Rank 0 is the root. A timestep is
// begin_timestep(), a scatter or (in every second one) a gather, and a sum. Each rank's copy and its
// digests are with its keeper, the next rank. recovery.pml shows that all get the same decisions, so
// here a decision is one step. But data, digests and a commit reach each node when they please. A
// node may go on until the decision that leaves it out, which covers one that died sooner. Going
// back ends a run: checkpoints.pml has what follows.
//
// -DCALLS is the run's length. -DFAULTS counts deaths, spares that come late, other new maps, and
// records dropped at their bound. Besides those, a newcomer may differ, once. It checks that:
//
// 1. A replayed call has the dead rank's input and gets its outcome, from the dead rank's state.
// 2. No result, and no image, mixes two lives. A success that the dead may have returned stands.
// 3. Only declared timesteps are replayed.
// 4. All go back only for a cause: a second death took a record, no spare was there to listen, a
//    record was dropped at its bound, a timestep was not declared, or a newcomer differs.
// 5. They then have the newest checkpoint, unless a rank and its keeper died since it was whole.
// 6. Every run ends, or goes back.

// -DBUG plants one of these. Beside each are the ranks, calls and faults that show it.
mtype = {
  keeper_does_not_wait_for_the_digest,            // 3 2 1
  node_does_not_wait_for_its_own_digest,          // 3 2 2
  digest_is_not_compared,                         // 3 2 1
  digest_of_the_open_call_is_kept,                // 3 2 2
  open_call_goes_on_where_it_stood,               // 3 2 1
  old_holder_is_heard,                            // 3 2 1
  commit_does_not_wait_for_spares,                // 3 3 1
  verdict_does_not_ask_spares,                    // 3 3 1
  late_spare_counts_as_whole,                     // 3 2 2
  any_spare_takes_over,                           // 3 2 2
  spare_drops_records_before_the_save_commits,    // 3 4 1
  rank_drops_records_before_the_save_commits,     // 3 4 1
  dropped_record_goes_unnoticed,                  // 3 2 2
  record_is_dropped_after_the_survey,             // 3 2 2
  lost_block_goes_unnoticed,                      // 3 2 2
  undeclared_timestep_is_replayed,                // 3 4 1
  declaration_is_read_before_the_verdict,         // 3 4 1
  plain_save_is_a_base,                           // 3 4 1
  changed_state_is_replayed,                      // 3 2 1
  save_goes_on_where_it_stood,                    // 3 4 1
  copies_are_not_remade,                          // 3 2 2
  digests_are_not_remade,                         // 3 2 2
  newcomer_keeps_no_blocks,                       // 3 2 2
  job_goes_on_before_the_newcomer_has_caught_up,  // 3 2 1
  second_death_begins_no_new_survey,              // 3 2 2
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define SPARES 2
#define NONE 255
#define ALL(test) (test(0) && test(1) && test(2) && test(RANKS - 1))
#define BOTH(test) (test(0) && test(1))
#define WARD(rank) (((rank) + RANKS - 1) % RANKS)
#define AT(node, call) ((node) * CALLS + (call))
#define has(set, i) (((set) >> (i)) & 1)
#define min(a, b) ((a) < (b) -> (a) : (b))

// An input is USUAL or ODD, and is its own digest. A result has a bit for each rank whose was ODD.
#define USUAL 1
#define ODD 2
#define EVERY ((1 << RANKS) - 1)
#define HELD 16
#define BIT_OF(rank, value) (((value) == ODD) << (rank))
#define INPUT_BIT(rank) BIT_OF(rank, input[rank])
#define RESULT (HELD | INPUT_BIT(0) | INPUT_BIT(1) | INPUT_BIT(2) | INPUT_BIT(RANKS - 1))
#define IS_SHARED(call) ((call) % 3 != 1)
// The ranks whose inputs reach this one.
#define SENDERS(rank, call) \
  (IS_SHARED(call) -> EVERY : ((call) % 6 == 4 -> ((rank) == 0 -> EVERY - 1 : 0) : ((rank) == 0 -> 0 : 1)))

// What the ranks agree in a timestep's first call. A PLAIN one is save(), which declares nothing.
#define DECLARED 1
#define SAVES 2
#define PLAIN 4
#define UNDECLARED 8
byte agenda[CALLS];

// The nodes. All of them have the last decision.
#define RUNNING 0
#define SURVEY 1
#define FETCH 2
#define REMAKE 3
#define CATCH_UP 4
#define BACK 5
byte phase;
byte front = 1;   // The world's first call that no node has seen commit.
byte judged;      // The survey looks at the timesteps below this.
bool committed;   // That call, at the top of its tree. Or the save that is open.
bool succeeds;    // By the decision that is being made,
byte admitted = NONE;  // which admits this spare.
byte pieces;      // Of the open save that have been copied, of two.

// Each rank's holder.
bool is_dead[RANKS], is_saving[RANKS];
byte next[RANKS] = 1, input[RANKS], got[RANKS];
byte image[RANKS];         // The call that made it, or NONE.
byte own[RANKS * CALLS];   // Its digests.
short blocks[RANKS];       // The calls whose blocks it has kept, as their sender.
byte tape[RANKS * CALLS];  // A newcomer's outcomes.
byte tape_since[RANKS];
bool has_changed_state[RANKS];
// Of each rank, but on its keeper.
byte copy[RANKS], kept[RANKS * CALLS];  // Its image and its digests.
byte draft[RANKS];  // The life whose first piece it has.
bool has_draft[RANKS];

// The spares.
bool is_idle[SPARES] = true, has_failed[SPARES];
byte spare_next[SPARES] = 1, spare_got[SPARES], heard[SPARES * CALLS];
byte since[SPARES];  // It says that it has every shared result from this call on.

// A holder that was left out, with the call that it had open.
byte old_rank = NONE, old_call, old_input;

// Only the checks read these, and the limits on faults.
byte truth[CALLS], life[RANKS] = 1, confirmed, owes_since[SPARES], dropped_below;
byte died_in_replay, died_since_whole, faults;
bool lacks_listener, has_been_odd;

hidden byte r, s, c, k, base, lagging;
hidden byte is_possible, takers, is_declared;

#define HAS_CALLED(rank) (next[rank] == front && input[rank])
#define HAS_WARDS_DIGEST(rank) \
  (kept[AT(WARD(rank), front)] || planted(keeper_does_not_wait_for_the_digest))
#define HAS_OWN_DIGEST(rank) (own[AT(rank, front)] || planted(node_does_not_wait_for_its_own_digest))
#define IS_PREPARED(rank) (HAS_CALLED(rank) && got[rank] && HAS_OWN_DIGEST(rank) && HAS_WARDS_DIGEST(rank))
#define SPARE_IS_PREPARED(spare) (!is_idle[spare] || spare_next[spare] == front && spare_got[spare])
#define IS_SAVING(rank) (is_saving[rank])
#define HAS_DRAFT(rank) (is_saving[rank] && has_draft[WARD(rank)])
#define HAS_CAUGHT_UP(rank) (image[rank] != NONE && next[rank] == front)
#define IS_DONE(rank) (next[rank] == CALLS)
#define LOST_A_KEEPER_TOO (died_since_whole & (died_since_whole >> 1 | died_since_whole << RANKS - 1))
#define LOST_A_SENDER_TOO (has(died_in_replay, 0) && died_in_replay > 1)
#define may_fail (faults < FAULTS && phase != BACK)

inline forget_before(node, call) {
  for (c : 0 .. CALLS - 1) {
    if
    :: c < call ->
       own[AT(node, c)] = 0; kept[AT(WARD(node), c)] = 0; blocks[node] = blocks[node] & ~(1 << c)
    :: else
    fi
  }
}

inline spare_forgets_before(spare, call) {
  for (c : 0 .. CALLS - 1) { heard[AT(spare, c)] = (c < call -> 0 : heard[AT(spare, c)]) }
  since[spare] = (since[spare] < call -> call : since[spare])
}

// The first node to see a commit. `input` is still that of the lives that made the call.
inline note_commit() {
  truth[front] = RESULT;
  for (k : 0 .. RANKS - 1) { assert(is_dead[k] || got[k] == RESULT) }
  front++; committed = false
}

inline return_from_call(rank) {
  is_saving[rank] = (agenda[next[rank]] & SAVES) && image[rank] != next[rank];
  if
  :: is_saving[rank] && planted(rank_drops_records_before_the_save_commits) ->
     forget_before(rank, next[rank])
  :: else
  fi;
  next[rank]++; input[rank] = 0; got[rank] = 0
}

inline spare_keeps_result(spare) {
  heard[AT(spare, spare_next[spare])] = (IS_SHARED(spare_next[spare]) -> spare_got[spare] : 0);
  if
  :: (agenda[spare_next[spare]] & SAVES) && planted(spare_drops_records_before_the_save_commits) ->
     spare_forgets_before(spare, spare_next[spare])
  :: else
  fi;
  spare_next[spare]++; spare_got[spare] = 0
}

inline note_save() { confirmed = front - 1; died_since_whole = 0; committed = false; pieces = 0 }

inline confirm_save(rank) {
  assert(draft[WARD(rank)] == life[WARD(rank)]);
  image[rank] = confirmed; copy[WARD(rank)] = confirmed;
  is_saving[rank] = false; draft[WARD(rank)] = 0; has_draft[WARD(rank)] = false;
  forget_before(rank, confirmed)
}

inline go_back() {
  for (k : 0 .. RANKS - 1) {
    assert(image[k] == confirmed || copy[k] == confirmed || LOST_A_KEEPER_TOO)
  }
  phase = BACK
}

// The newcomer's node answers from its tape, and sends nothing.
inline replay_call(rank, value) {
  c = next[rank];
  if
  :: has_changed_state[rank] && !planted(changed_state_is_replayed) -> go_back()
  :: else ->
     if
     :: value != own[AT(rank, c)] && !planted(digest_is_not_compared) ->
        assert(has(truth[c], rank) != (value == ODD));
        go_back()
     :: else ->
        assert(!has_changed_state[rank] && has(truth[c], rank) == (value == ODD));
        assert(c % 3 != 0 || agenda[c] & DECLARED);
        assert(((tape[AT(rank, c)] ^ truth[c]) & (HELD | SENDERS(rank, c))) == 0);
        tape[AT(rank, c)] = 0;
        blocks[rank] = blocks[rank] | (!IS_SHARED(c) && !planted(newcomer_keeps_no_blocks)) << c;
        return_from_call(rank)
     fi
  fi
}

inline issue(rank, value) {
  input[rank] = value;
  blocks[rank] = blocks[rank] | (!IS_SHARED(next[rank])) << next[rank]
}

#define WORKS(rank) (phase != BACK && image[rank] != NONE && !is_saving[rank])
#define MAY_ISSUE(rank) (WORKS(rank) && !input[rank] && next[rank] == front && front < CALLS && \
  (front % 3 != 0 || agenda[front]))
#define MAY_REPLAY(rank) (WORKS(rank) && !input[rank] && next[rank] < front && phase != RUNNING)
#define MAY_BE_ODD(rank) (life[rank] > 1 && !has_been_odd)

proctype holder(byte self) {
end:
  do
  :: d_step { MAY_ISSUE(self) -> issue(self, USUAL) }
  :: d_step { MAY_ISSUE(self) && MAY_BE_ODD(self) -> has_been_odd = true; issue(self, ODD) }
  // A digest may be made only as the input moves, and then has yet to reach the keeper.
  :: d_step { phase == RUNNING && HAS_CALLED(self) && !own[AT(self, front)] ->
              own[AT(self, front)] = input[self] }
  :: d_step { phase == RUNNING && HAS_CALLED(self) && own[AT(self, front)] && !kept[AT(self, front)] ->
              kept[AT(self, front)] = input[self] }
  :: d_step { phase == RUNNING && ALL(HAS_CALLED) && !got[self] -> got[self] = RESULT }
  :: d_step { phase == RUNNING && input[self] && (next[self] < front || committed) ->
              if :: next[self] == front -> note_commit() :: else fi;
              return_from_call(self) }
  :: d_step { phase == RUNNING && pieces == 1 && ALL(IS_SAVING) && !has_draft[WARD(self)] ->
              has_draft[WARD(self)] = true }
  :: d_step { phase == RUNNING && HAS_DRAFT(self) && (committed || confirmed == next[self] - 1) ->
              if :: confirmed != next[self] - 1 -> note_save() :: else fi;
              confirm_save(self); skip }

  :: d_step { MAY_REPLAY(self) -> replay_call(self, USUAL); skip }
  :: d_step { MAY_REPLAY(self) && MAY_BE_ODD(self) -> has_been_odd = true; replay_call(self, ODD); skip }
  // Between restore() and begin_timestep(), it changes its state or makes a call. No input shows it.
  :: d_step { MAY_REPLAY(self) && MAY_BE_ODD(self) && next[self] == image[self] ->
              has_been_odd = true; has_changed_state[self] = true }

  // Only a survey reads what was dropped, so to drop just before one stands for any earlier moment.
  :: d_step { may_fail && blocks[self] &&
              (phase == SURVEY || phase == FETCH && planted(record_is_dropped_after_the_survey)) ->
              faults++; blocks[self] = 0; dropped_below = front }
  // Its packets bear an earlier map's epoch.
  :: d_step { planted(old_holder_is_heard) && phase == RUNNING && old_rank != NONE && old_call == front &&
              ALL(HAS_CALLED) && !got[self] ->
              got[self] = RESULT & ~(1 << old_rank) | BIT_OF(old_rank, old_input) }
  od
}

#define LISTENS(spare) (phase == RUNNING && is_idle[spare])

proctype listener(byte self) {
end:
  do
  // A call's announcement names the last checkpoint, and so tells what may be dropped.
  :: d_step { LISTENS(self) && spare_next[self] == front && ALL(HAS_CALLED) && !spare_got[self] ->
              spare_got[self] = RESULT; spare_forgets_before(self, confirmed) }
  :: d_step { LISTENS(self) && spare_next[self] < front -> spare_keeps_result(self) }
  :: d_step { LISTENS(self) && LISTENS(1 - self) && since[1 - self] < since[self] &&
              spare_next[1 - self] >= since[self] ->
              for (c : since[1 - self] .. since[self] - 1) { heard[AT(self, c)] = heard[AT(1 - self, c)] }
              since[self] = since[1 - self]; owes_since[self] = min(owes_since[self], owes_since[1 - self]) }
  :: d_step { may_fail && LISTENS(self) && since[self] < spare_next[self] ->
              faults++; k = since[self];
              spare_forgets_before(self, spare_next[self]); owes_since[self] = spare_next[self];
              since[self] = (planted(dropped_record_goes_unnoticed) -> k : since[self]) }
  od
}

#define SURVIVOR_IS_PREPARED(rank) (is_dead[rank] || IS_PREPARED(rank))
#define SURVIVOR_HAS_DRAFT(rank) (is_dead[rank] || HAS_DRAFT(rank))
#define LIVE_SPARE_IS_PREPARED(spare) \
  (has_failed[spare] || SPARE_IS_PREPARED(spare) || planted(verdict_does_not_ask_spares) || \
   planted(commit_does_not_wait_for_spares))
#define ALL_ARE_PREPARED (phase == RUNNING && (pieces == 1 && ALL(SURVIVOR_HAS_DRAFT) || \
  front < CALLS && ALL(SURVIVOR_IS_PREPARED) && BOTH(LIVE_SPARE_IS_PREPARED)))

// As today: what a survivor has seen commit succeeds, and so does what all survivors are prepared for.
inline settle() {
  lagging = front;
  for (r : 0 .. RANKS - 1) { lagging = (!is_dead[r] && input[r] -> min(lagging, next[r]) : lagging) }
  assert(succeeds || !committed);
  if
  :: succeeds && pieces == 1 -> note_save()
  :: succeeds && pieces == 0 -> note_commit()
  :: else
  fi;
  for (r : 0 .. RANKS - 1) {
    if
    :: !is_dead[r] && input[r] && next[r] < front -> return_from_call(r)
    :: !is_dead[r] && is_saving[r] && confirmed == next[r] - 1 -> confirm_save(r)
    :: else
    fi
  }
  for (s : 0 .. SPARES - 1) {
    do
    :: is_idle[s] && spare_next[s] < front -> spare_keeps_result(s)
    :: else -> break
    od
  }
  judged = (planted(declaration_is_read_before_the_verdict) -> lagging : front)
}

inline remove_spare(spare) {
  spare_forgets_before(spare, CALLS);
  is_idle[spare] = false; has_failed[spare] = false;
  since[spare] = 0; owes_since[spare] = 0; spare_next[spare] = 0; spare_got[spare] = 0
}

// What the node had is gone. The spare with the longest record takes its place.
inline replace(rank) {
  if
  :: input[rank] && next[rank] == front && planted(old_holder_is_heard) ->
     old_rank = rank; old_call = front; old_input = input[rank]
  :: else
  fi;
  forget_before(rank, CALLS);
  is_dead[rank] = false; is_saving[rank] = false; has_changed_state[rank] = false;
  next[rank] = 0; input[rank] = 0; got[rank] = 0; image[rank] = NONE; life[rank]++;
  copy[WARD(rank)] = NONE; draft[WARD(rank)] = 0; has_draft[WARD(rank)] = false;
  died_in_replay = died_in_replay | 1 << rank; died_since_whole = died_since_whole | 1 << rank; takers++;
  lacks_listener = lacks_listener ||
    !(is_idle[0] && owes_since[0] <= confirmed || is_idle[1] && owes_since[1] <= confirmed);
  s = (is_idle[0] && (!is_idle[1] || since[0] <= since[1] || planted(any_spare_takes_over)) -> 0 : 1);
  is_possible = is_possible && is_idle[s];
  for (c : 0 .. CALLS - 1) { tape[AT(rank, c)] = heard[AT(s, c)] }
  tape_since[rank] = since[s];
  remove_spare(s)
}

inline decide() {
  settle();
  takers = 0; is_possible = true; k = admitted != NONE || has_failed[0] || has_failed[1];
  for (s : 0 .. SPARES - 1) {
    if
    :: has_failed[s] -> remove_spare(s)
    :: s == admitted ->
       is_idle[s] = true; spare_next[s] = front; owes_since[s] = front;
       since[s] = (planted(late_spare_counts_as_whole) -> 0 : front)
    :: else
    fi
  }
  for (r : 0 .. RANKS - 1) { if :: is_dead[r] -> replace(r) :: else fi }
  // With other holders or other listeners, the open call begins again from its first byte.
  if
  :: (takers || k) && !planted(open_call_goes_on_where_it_stood) ->
     for (r : 0 .. RANKS - 1) { got[r] = 0 }
     spare_got[0] = 0; spare_got[1] = 0
  :: else
  fi;
  // A digest counts only once its call has committed. Until then it goes anew under each map.
  if
  :: front < CALLS && !planted(digest_of_the_open_call_is_kept) ->
     for (r : 0 .. RANKS - 1) { own[AT(r, front)] = 0; kept[AT(r, front)] = 0 }
  :: else
  fi;
  if
  :: takers && !planted(save_goes_on_where_it_stood) ->
     pieces = 0;
     for (r : 0 .. RANKS - 1) { draft[r] = 0; has_draft[r] = false }
  :: else
  fi;
  if
  :: !is_possible -> go_back()
  :: is_possible && takers && (phase == RUNNING || !planted(second_death_begins_no_new_survey)) ->
     phase = SURVEY
  :: else
  fi
}

// It reads only what the holders of this map have.
inline survey() {
  base = NONE; is_possible = true; is_declared = true;
  for (r : 0 .. RANKS - 1) { base = min(base, image[r]) }
  for (c : 0 .. CALLS - 1) {
    if
    :: c % 3 == 0 && c >= base && c < judged && !(agenda[c] & DECLARED) &&
       !planted(undeclared_timestep_is_replayed) &&
       !(c == base && agenda[c] & PLAIN && planted(plain_save_is_a_base)) -> is_declared = false
    :: else
    fi
  }
  for (r : 0 .. RANKS - 1) {
    if
    :: image[r] == NONE ->
       is_possible = is_possible && base != NONE && copy[r] == base && tape_since[r] <= base;
       for (c : base .. front - 1) {
         is_possible = is_possible && kept[AT(r, c)];
         for (k : 0 .. RANKS - 1) {
           is_possible = is_possible && (IS_SHARED(c) || !has(SENDERS(r, c), k) ||
                                         has(blocks[k], c) || planted(lost_block_goes_unnoticed))
         }
       }
    :: else
    fi
  }
  if
  :: is_possible && is_declared -> phase = FETCH
  :: else ->
     assert(!is_declared || LOST_A_KEEPER_TOO || LOST_A_SENDER_TOO || lacks_listener ||
            dropped_below > confirmed);
     go_back()
  fi
}

inline fetch() {
  for (r : 0 .. RANKS - 1) {
    if
    :: image[r] == NONE ->
       assert(copy[r] == confirmed);
       image[r] = copy[r]; next[r] = image[r]; tape_since[r] = 0;
       for (c : 0 .. front - 1) {
         own[AT(r, c)] = kept[AT(r, c)];
         if
         :: c < image[r] -> tape[AT(r, c)] = 0
         :: c >= image[r] && !IS_SHARED(c) ->
            tape[AT(r, c)] = HELD;
            for (k : 0 .. RANKS - 1) {
              if
              :: has(SENDERS(r, c), k) ->
                 tape[AT(r, c)] = (has(blocks[k], c) -> tape[AT(r, c)] | BIT_OF(k, own[AT(k, c)]) : 0)
              :: else
              fi
            }
         :: else
         fi
       }
    :: else
    fi
  }
  phase = REMAKE
}

inline remake() {
  for (r : 0 .. RANKS - 1) {
    copy[r] = (planted(copies_are_not_remade) -> copy[r] : image[r]);
    for (c : 0 .. front - 1) {
      kept[AT(r, c)] = (planted(digests_are_not_remade) -> kept[AT(r, c)] : own[AT(r, c)])
    }
  }
  died_since_whole = 0; phase = CATCH_UP
}

#define SPARE_LETS_COMMIT(spare) (SPARE_IS_PREPARED(spare) || planted(commit_does_not_wait_for_spares))

inline strike() {
  faults++;
  if
  :: !is_dead[0] -> is_dead[0] = true
  :: !is_dead[1] -> is_dead[1] = true
  :: !is_dead[2] -> is_dead[2] = true
  :: RANKS == 4 && !is_dead[RANKS - 1] -> is_dead[RANKS - 1] = true
  :: is_idle[0] && !has_failed[0] -> has_failed[0] = true
  :: is_idle[1] && !has_failed[1] -> has_failed[1] = true
  fi
}

#define NEEDS_AGENDA (front < CALLS && front % 3 == 0 && !agenda[front] && phase != BACK)

proctype nodes() {
end:
  do
  :: d_step { NEEDS_AGENDA -> agenda[front] = DECLARED }
  :: d_step { NEEDS_AGENDA -> agenda[front] = DECLARED | SAVES }
  :: d_step { NEEDS_AGENDA -> agenda[front] = UNDECLARED }
  :: d_step { NEEDS_AGENDA -> agenda[front] = PLAIN | SAVES }

  :: d_step { phase == RUNNING && !committed && front < CALLS && ALL(IS_PREPARED) && BOTH(SPARE_LETS_COMMIT) ->
              committed = true }
  :: d_step { phase == RUNNING && pieces == 0 && ALL(IS_SAVING) && confirmed != front - 1 ->
              pieces = 1; for (r : 0 .. RANKS - 1) { draft[r] = life[r] }; skip }
  :: d_step { phase == RUNNING && !committed && pieces == 1 && ALL(HAS_DRAFT) -> committed = true }

  :: atomic {
       may_fail;
       if
       :: strike(); if :: may_fail -> strike() :: skip fi
       :: faults++
       :: !is_idle[0] -> faults++; admitted = 0
       :: !is_idle[1] -> faults++; admitted = 1
       fi;
       if
       :: ALL_ARE_PREPARED -> succeeds = true
       :: !committed || !ALL_ARE_PREPARED  // A survivor may have yet to notice that it is.
       fi;
       d_step { decide(); succeeds = false; admitted = NONE }
     }

  // A replay's steps are collectives of all holders, beside the world's open call.
  :: d_step { phase == SURVEY -> survey(); skip }
  :: d_step { phase == FETCH -> fetch() }
  :: d_step { phase == REMAKE -> remake() }
  :: d_step { phase == CATCH_UP &&
              (ALL(HAS_CAUGHT_UP) || planted(job_goes_on_before_the_newcomer_has_caught_up)) ->
              phase = RUNNING; died_in_replay = 0; lacks_listener = false; judged = 0 }
  od
}

init {
  byte rank;
  atomic {
    // The first timestep has saved.
    agenda[0] = DECLARED | SAVES; truth[0] = HELD; heard[AT(0, 0)] = HELD;
    for (rank : 0 .. RANKS - 1) { own[AT(rank, 0)] = USUAL; kept[AT(rank, 0)] = USUAL }
    if
    :: heard[AT(1, 0)] = HELD
    :: heard[AT(1, 0)] = HELD; heard[AT(0, 0)] = 0; is_idle[0] = false; spare_next[0] = 0
    fi;
    for (rank : 0 .. RANKS - 1) { run holder(rank) }
    run listener(0); run listener(1); run nodes()
  }
  timeout;
  assert(phase == BACK || phase == RUNNING && ALL(IS_DONE))
}
