/* Commit and recovery for one collective, after src/membership/agreement.cpp and
 * src/engine/tally.cpp. Recovery is modelled message by message, over links that keep order and
 * whose two ends learn of a change at different times. The commit's four waves are reduced to what
 * they let a node know. A leader may stop waiting for missing nodes at any moment.
 *
 * -DROWS, -DCOLUMNS and -DWRAP choose the grid, and -DFAULTS how many crashes, restarts, cuts, heals
 * and deadlines may happen, at any moments. The assertions are the promises. */

#define N (ROWS * COLUMNS)
#define EPOCHS (2 * FAULTS + 4)
#define bit_of(i) (1 << (i))
#define has(set, i) (((set) >> (i)) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define next_to(a, b, n) ((a) - (b) == 1 || (b) - (a) == 1 || (WRAP && n == 3 && (a) != (b)))
#define adjacent(a, b) ((a) < N && (b) < N && \
  ((a) / COLUMNS == (b) / COLUMNS && next_to((a) % COLUMNS, (b) % COLUMNS, COLUMNS) || \
   (a) % COLUMNS == (b) % COLUMNS && next_to((a) / COLUMNS, (b) / COLUMNS, ROWS)))
#define each(i) for (i : 0 .. N - 1)
#define wire(from, to) wires[(from) * N + (to)]

/* A decision: who is live, who of them is new, which lives answered as joiners, and the verdict. */
#define live_in(decision) ((decision) & 15)
#define new_in(decision) ((decision) >> 4 & 15)
#define lives_in(decision) ((decision) >> 8 & 255)
#define SUCCEEDS (1 << 16)
/* Findings have the same layout, with members in place of the live, and these flags. */
#define SOME_AHEAD (1 << 16)
#define SOME_UNPREPARED (1 << 17)

mtype = { survey, findings, proposal, accepted, decision, link_down, link_up };
mtype = { dead, joiner, member };
mtype = { calm, surveying, reported, stalled, accepting, has_accepted };
mtype = { open, success, failure, missed_it };

typedef Node {
  mtype standing; byte life; byte links; byte epoch; int last;
  mtype outcome; bit prepared;
  /* These last until the next decision. */
  mtype phase; byte ballot; byte parent; byte awaited; byte children;
  int found; byte found_ballot; int found_vote;
  byte vote_ballot; int vote
};

Node nodes[N];
chan wires[N * N] = [4 * FAULTS + 6] of { mtype, byte, byte, int, byte, int };
byte working[N];
byte faults;
byte lives = N;

/* What only the checks may read. */
int decided[EPOCHS];
byte started_in[EPOCHS];
byte prepared_in[EPOCHS];
mtype fate = open;

hidden byte i, j, kind, epoch, ballot, vote_ballot, reach, voters;
hidden int body, vote;

#define me nodes[self]

inline send(to, what, body) {
  if
  :: has(me.links & working[self], to) ->
     assert(nfull(wire(self, to)));
     if
     :: what == findings -> wire(self, to)!what, me.epoch, me.ballot, body, me.found_ballot, me.found_vote
     :: what == decision -> wire(self, to)!what, me.epoch, 0, body, 0, 0
     :: else -> wire(self, to)!what, me.epoch, me.ballot, body, 0, 0
     fi
  :: else
  fi
}

inline send_to_all(set, what, body) {
  each(i) { if :: has(set, i) -> send(i, what, body) :: else fi }
}

inline forget_findings() { me.found = 0; me.found_ballot = 0; me.found_vote = 0 }

inline forget_wave() {
  me.phase = calm; me.ballot = 0; me.parent = 0; me.awaited = 0; me.children = 0;
  me.vote_ballot = 0; me.vote = 0;
  forget_findings()
}

inline enter(higher, from) {
  me.ballot = higher; me.parent = from; me.phase = surveying; me.children = 0;
  forget_findings();
  me.awaited = me.links & ~bit_of(from);
  send_to_all(me.awaited, survey, 0)
}

inline lead() { assert(me.ballot < 240); enter((me.ballot / 8 + 1) * 8 + me.life, self) }

inline merge(more, its_ballot, its_vote) {
  me.found = me.found | more;
  if
  :: its_ballot > me.found_ballot -> me.found_ballot = its_ballot; me.found_vote = its_vote
  :: else
  fi
}

inline conclude(how) {
  assert(how != success || me.prepared);  /* A success has the whole result. */
  assert(fate == open || fate == how);    /* One outcome, even on a node that dies next. */
  fate = how; me.outcome = how; me.prepared = 0
}

inline set_link(a, b, news) {
  working[a] = working[a] ^ bit_of(b); working[b] = working[b] ^ bit_of(a);
  if :: nodes[a].standing != dead -> wire(b, a)!news, 0, 0, 0, 0, 0 :: else fi;
  if :: nodes[b].standing != dead -> wire(a, b)!news, 0, 0, 0, 0, 0 :: else fi
}

inline drain(from, to) { do :: wire(from, to)?_, _, _, _, _, _ :: else -> break od }

inline end_life() {
  me.standing = dead; me.links = 0; me.epoch = 0; me.last = 0; me.outcome = missed_it;
  me.prepared = 0;
  forget_wave();
  each(i) {
    drain(i, self);
    if :: has(working[self], i) -> set_link(self, i, link_down) :: else fi
  }
}

inline settle(chosen, before) {
  if
  :: me.outcome == open && (chosen & SUCCEEDS) -> conclude(success)
  :: me.outcome == open && !(chosen & SUCCEEDS) && (live_in(chosen) != before || new_in(chosen)) ->
     conclude(failure)
  :: else -> me.prepared = 0
  fi;
  started_in[me.epoch] = started_in[me.epoch] | bit_of(self)
}

inline install(number, chosen, from) {
  assert(decided[number] == 0 || decided[number] == chosen);  /* One map. */
  decided[number] = chosen;
  kind = (number == me.epoch + 1 && has(live_in(chosen) & ~new_in(chosen), self));
  voters = live_in(me.last);
  me.epoch = number; me.last = chosen;
  forget_wave();
  send_to_all(me.links & ~bit_of(from), decision, chosen);
  if
  :: me.standing == member && kind -> settle(chosen, voters)
  :: me.standing == member && !kind -> end_life()
  :: me.standing == joiner && has(lives_in(chosen), me.life) -> me.standing = member
  :: else
  fi;
  /* The decision may be older than what this node has seen of its links. */
  if :: me.standing == member && stale[self] -> stale[self] = 0; lead() :: else fi
}

inline accept(proposed) {
  me.vote_ballot = me.ballot; me.vote = proposed; me.phase = accepting; me.awaited = me.children;
  forget_findings();
  send_to_all(me.children, proposal, me.vote)
}

inline on_wave(from) {
  if :: kind == survey && ballot > me.ballot -> enter(ballot, from) :: else fi;
  if
  :: ballot != me.ballot -> skip
  :: ballot == me.ballot && kind == findings ->
     me.awaited = me.awaited & ~bit_of(from); me.children = me.children | bit_of(from);
     merge(body, vote_ballot, vote)
  :: ballot == me.ballot && kind == proposal -> assert(me.phase == reported); accept(body)
  :: else -> me.awaited = me.awaited & ~bit_of(from)
  fi
}

inline on_link_news(from) {
  me.links = me.links ^ bit_of(from);
  if :: kind == link_up && me.epoch > 0 -> send(from, decision, me.last) :: else fi;
  if
  :: me.phase != calm || me.standing == member && kind == link_down && has(live_in(me.last), from) ->
     lead()
  :: else
  fi
}

inline receive(from) {
  wire(from, self)?kind, epoch, ballot, body, vote_ballot, vote;
  if
  :: kind == link_down || kind == link_up -> on_link_news(from)
  :: kind == decision -> if :: epoch > me.epoch -> install(epoch, body, from) :: else fi
  :: else -> if :: epoch == me.epoch -> on_wave(from) :: else fi
  fi
}

inline report() {
  if
  :: me.standing == joiner -> body = bit_of(self) << 4 | bit_of(me.life) << 8
  :: else -> body = bit_of(self) | (me.outcome != open -> SOME_AHEAD : 0) |
                    (me.prepared -> 0 : SOME_UNPREPARED)
  fi;
  merge(body, me.vote_ballot, me.vote);
  if
  :: me.parent == self -> me.phase = stalled
  :: else -> me.phase = reported; send(me.parent, findings, me.found); forget_findings()
  fi
}

inline propose() {
  if
  :: me.found_ballot > 0 -> body = me.found_vote
  :: else -> body = me.found & 65535 | new_in(me.found) |
                    ((me.found & SOME_AHEAD) || !(me.found & SOME_UNPREPARED) -> SUCCEEDS : 0)
  fi;
  accept(body)
}

inline finish_accepting() {
  if
  :: me.parent == self -> epoch = me.epoch + 1; body = me.vote; install(epoch, body, self)
  :: else -> me.phase = has_accepted; send(me.parent, accepted, 0)
  fi
}

#define has_quorum (2 * count(live_in(me.found)) > count(live_in(me.last)) && me.epoch > 0)
#define at_work (me.standing == member && me.phase == calm && me.outcome == open)
#define can_hear(from) (from < N && len(wire(from % N, self)) > 0)
#define may_fail(cost) (faults + cost <= FAULTS)
#define can_cut(other) (may_fail(1) && self < other && has(working[self], other))
#define is_down(a, b) (!has(working[a], b) && !has(nodes[a].links, b) && len(wire(b, a)) == 0 && \
                       nodes[a].standing != dead)
#define can_join(other) (adjacent(self, other) && is_down(self, other % N) && \
                         is_down(other % N, self))

inline cut(other) {
  faults++; cuts[self] = cuts[self] | bit_of(other);
  set_link(self, other, link_down)
}

proctype Life(byte self) {
end:
  do
  :: d_step { can_hear(0) -> receive(0) }
  od
}
