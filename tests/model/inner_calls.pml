/* Calls on other communicators inside batches, after src/engine/inner_calls.hpp. batch.pml has a
 * batch's own calls and recovery.pml the agreement, so here a recovery is one step.
 *
 * Three nodes of one rank each run BATCHES batches, two or three. In each, nodes 0 and 1 sum along a row, and then
 * nodes 1 and 2 along a column, by blocking calls or by requests. A rank may go on to its next batch
 * without waiting for the last one's end. A packet may come at any time under its map.
 *
 * -DFAULTS bounds all these together: a rank abandons a batch, or ends it without one of its calls;
 * an inner call fails; a node dies or restarts; there is a new map. The assertions are the promises. */

#define NODES 3
#define ALL(test) (test(0) && test(1) && test(2))
#define ANY(test) (test(0) || test(1) || test(2))
#define LAST (BATCHES - 1)
#define ANY_BATCH(test) (test(0) || test(1) || test(LAST))

/* Seats 0 and 1 are the row's, and 2 and 3 the column's. */
#define SEATS 4
#define node_of(s) (((s) + 1) / 2)
#define peer_of(s) ((s) ^ 1)
#define ANY_SEAT(test) (test(0) || test(1) || test(2) || test(3))

mtype = { queued, begun, has_result, failed, ends, abandons, success, failure };

mtype calls[SEATS * BATCHES];
bit packets[SEATS * BATCHES];  /* That this call has sent under this map. */
#define call(s, b) calls[(s) * BATCHES + (b)]
#define sent(s, b) packets[(s) * BATCHES + (b)]
#define label(b) (b)

mtype last_calls[NODES * BATCHES];
#define last_call(n, b) last_calls[(n) * BATCHES + (b)]
byte program_at[NODES];  /* The batch that the rank is in. */
byte next[NODES];        /* The first batch that is undecided on the node. */
mtype decided[BATCHES];
bit has_fault[BATCHES];
bit has_failed[SEATS];   /* Its first open call has, and stands still. */
bit holds_links[SEATS];  /* A call that has begun may borrow links, until its commit or a new map. */
bit is_dead[NODES], uses_requests;
byte faults;

#define is_open(s, b) (call(s, b) == queued || call(s, b) == begun)
#define is_own(s) (node_of(s) == self)
#define here program_at[self]
#define blocks(s) (is_own(s) && !uses_requests && is_open(s, here))
#define is_to_make(s) (is_own(s) && !call(s, here))
#define runs (!is_dead[self] && here < BATCHES && !ANY_SEAT(blocks))
#define tells_of_failure(s) (is_own(s) && call(s, here) == failed)

/* A call that has begun is left to a recovery, since it may hold links. */
inline learn(n) {
  for (i : 0 .. SEATS - 1) {
    if
    :: node_of(i) == n ->
       /* Two ranks that both leave a call out agree. */
       assert(decided[next[n]] == failure || call(i, next[n]) == has_result ||
              (!call(i, next[n]) && (!call(peer_of(i), next[n]) || is_dead[node_of(peer_of(i))])));
       has_failed[i] = 0;
       if :: call(i, next[n]) == queued -> call(i, next[n]) = failed :: else fi
    :: else
    fi
  };
  i = 0; next[n]++
}

proctype Node(byte self) {
  byte i;
end:
  do
  :: d_step { runs && ANY_SEAT(is_to_make) && !ANY_SEAT(tells_of_failure) ->
              i = (is_to_make(0) -> 0 : (is_to_make(1) -> 1 : (is_to_make(2) -> 2 : 3)));
              call(i, here) = (here < next[self] -> failed : queued); i = 0 }
  :: d_step { runs && (!ANY_SEAT(is_to_make) || ANY_SEAT(tells_of_failure)) ->
              last_call(self, here) = ends; here++ }
  :: d_step { runs && faults < FAULTS -> faults++; has_fault[here] = 1;
              last_call(self, here) = abandons; here++ }
  :: d_step { runs && faults < FAULTS && ANY_SEAT(is_to_make) -> faults++; has_fault[here] = 1;
              last_call(self, here) = ends; here++ }
  :: d_step { !is_dead[self] && next[self] < BATCHES && decided[next[self]] -> learn(self) }
  od
}

#define may_run(s, b) (!is_dead[node_of(s)] && !has_failed[s] && next[node_of(s)] == (b))
#define offers(b) (label(b) == label(batch) && sent(peer_of(seat), b))
#define is_alone is_dead[node_of(peer_of(seat))]

proctype Call(byte seat; byte batch) {
end:
  do
  :: d_step { may_run(seat, batch) && call(seat, batch) == queued ->
              call(seat, batch) = begun; sent(seat, batch) = 1; holds_links[seat] = 1 }
  :: d_step { may_run(seat, batch) && call(seat, batch) == begun && (is_alone || ANY_BATCH(offers)) ->
              assert(is_alone || sent(peer_of(seat), batch));  /* No two batches mix. */
              call(seat, batch) = has_result; holds_links[seat] = 0 }
  :: d_step { may_run(seat, batch) && call(seat, batch) == begun && faults < FAULTS ->
              faults++; has_fault[batch] = 1; has_failed[seat] = 1 }
  od
}

#define larger(a, b) ((a) > (b) -> (a) : (b))
#define live_next(n) (is_dead[n] -> 0 : next[n])
#define first larger(live_next(0), larger(live_next(1), live_next(2)))

#define waits(s) (!is_dead[node_of(s)] && next[node_of(s)] == first && is_open(s, first))
#define has_ended(n) (is_dead[n] || (next[n] == first && last_call(n, first)))
#define has_abandoned(n) (!is_dead[n] && last_call(n, first) == abandons)
#define may_end (ALL(has_ended) && !ANY_SEAT(waits))
#define lags(n) (!is_dead[n] && next[n] < first)
#define was_skipped(s) (waits(s) && !is_dead[node_of(peer_of(s))] && \
                        last_call(node_of(peer_of(s)), first) && !call(peer_of(s), first))
#define is_failed(s) (waits(s) && has_failed[s])
#define fails_inside (first < BATCHES && !decided[first] && (ANY_SEAT(is_failed) || \
                      (!ANY(lags) && ANY_SEAT(waits) && ANY(has_abandoned)) || \
                      (!ANY(lags) && ANY_SEAT(was_skipped))))
#define lingers_in(s, b) (next[node_of(s)] > (b) && call(s, b) == begun)
#define lingers(s) (!is_dead[node_of(s)] && (lingers_in(s, 0) || lingers_in(s, 1) || lingers_in(s, LAST)))

inline recover(changes_members) {
  k = first;
  if
  :: fails_inside -> decided[k] = failure; k++
  :: else -> if :: k < BATCHES && decided[k] -> k++ :: else fi;
             if :: changes_members && k < BATCHES -> decided[k] = failure; has_fault[k] = 1; k++ :: else fi
  fi;
  for (n : 0 .. NODES - 1) { do :: !is_dead[n] && next[n] < k -> learn(n) :: else -> break od };
  for (i : 0 .. SEATS * BATCHES - 1) {
    if
    :: calls[i] == begun -> calls[i] = (i % BATCHES < k -> failed : queued); packets[i] = 0
    :: else -> packets[i] = packets[i] && i % BATCHES >= k
    fi;
    holds_links[i / BATCHES] = 0
  };
  i = 0; n = 0
}

/* No survivor may hold a result of the batches that the newcomer will run. */
inline admit(node) {
  is_dead[node] = 0; next[node] = k; program_at[node] = k;
  for (i : 0 .. SEATS * BATCHES - 1) {
    assert(i % BATCHES < k || calls[i] != has_result);
    if
    :: node_of(i / BATCHES) == node -> calls[i] = 0; has_failed[i / BATCHES] = 0
    :: else
    fi
  };
  for (i : 0 .. BATCHES - 1) { last_call(node, i) = 0 };
  i = 0
}

#define is_lost(n) is_dead[n]

proctype Decisions() {
  byte i, n, k, victim;
end:
  do
  :: d_step { first < BATCHES && !decided[first] && may_end && !ANY(has_abandoned) ->
              decided[first] = success }
  /* A mismatch in the batch's own calls, or its abandonment, is found with no recovery. */
  :: d_step { first < BATCHES && !decided[first] && ALL(has_ended) && ANY(has_abandoned) ->
              decided[first] = failure }
  :: d_step { fails_inside || ANY_SEAT(lingers) -> recover(0); k = 0 }
  :: d_step { faults < FAULTS -> faults++; recover(0); k = 0 }
  :: atomic { faults < FAULTS && !ANY(is_lost) -> faults++;
              select (victim : 0 .. 2); is_dead[victim] = 1;
              d_step { recover(1) };
              if :: d_step { admit(victim) } :: skip fi;
              k = 0; victim = 0 }
  od
}

#define is_done(n) (is_dead[n] || (next[n] == BATCHES && program_at[n] == BATCHES))
#define is_stuck(s) (holds_links[s] || (!is_dead[node_of(s)] && \
                     (is_open(s, 0) || is_open(s, 1) || is_open(s, LAST))))
#define fails_in_vain(b) (decided[b] != success && !has_fault[b])

init {
  byte s;
  atomic {
    if :: uses_requests = 1 :: skip fi;
    for (s : 0 .. SEATS * BATCHES - 1) { run Call(s / BATCHES, s % BATCHES) };
    s = 0;
    run Node(0); run Node(1); run Node(2); run Decisions()
  };
  timeout;
  assert(ALL(is_done) && !ANY_SEAT(is_stuck));  /* Nothing hangs. */
  assert(!ANY_BATCH(fails_in_vain));            /* A fault costs only its own batch. */
}
