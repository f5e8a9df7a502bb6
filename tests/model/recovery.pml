/* Commit and recovery for one collective, after src/membership/agreement.hpp and
 * src/engine/recovery_report.cpp. Recovery is modelled message by message, over links that keep order and
 * whose two ends learn of a change at different times. The commit's four waves are reduced to what
 * they let a node know, and are redone under each new map. A leader may stop waiting for missing
 * nodes at any moment. A collective that anyone has begun goes on by the plan that it began with,
 * and stream.pml has what that means for its data.
 *
 * -DROWS, -DCOLUMNS and -DWRAP choose the grid, and -DFAULTS how many crashes, restarts, cuts,
 * heals and deadlines may happen, at any moments. The assertions are the promises.
 *
 * Votes of two ballots meet only after four faults, which have too many states. So -DRIVALS fixes
 * them, though not their moments: a ring of three loses each link in turn, and the first heals.
 *
 * A number here is a place: one node on one machine, which holds one process at a time. -DTWINS makes
 * the four places of a 2x2 grid into a job of two nodes, each with a spare machine on which it may be
 * started while its old process runs on. Places 0 and 3 are one node, and 1 and 2 the other. A cut then
 * heals at any moment, and each end may find either process of its neighbour.
 *
 * A map's casting vote is after src/grid/casting_votes.hpp. Here every process of the lowest node
 * can reach it, even a twin, which allows all that a launcher's memory does and more.
 *
 * With -DREBOOTS, a crash and a restart at once may count as one fault.
 *
 * With -DSPARES, the last place is a spare, after src/membership/takeover.hpp. Each other place is
 * the home of the rank of its number. A node without a rank votes, but has no part in the collective. */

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
#ifdef TWINS
#define FIRST_MAP 3
#define nodes_of(places) (((places) | has(places, 3) | has(places, 2) << 1) & 3)
#define LASTING_CUTS false
#define may_link(a, b) (!(working[a] | working[b] | nodes[a].links | nodes[b].links))
#else
#define FIRST_MAP (bit_of(N) - 1)
#define nodes_of(places) (places)
#define LASTING_CUTS true
#define may_link(a, b) true
#endif

#define has_lowest(some, all) ((nodes_of(some) & nodes_of(all) & (0 - nodes_of(all))) != 0)

/* A decision: who is live, who of them is new, which lives answered as joiners, the verdict, and
 * the cuts. */
#define live_in(decision) ((decision) & 15)
#define new_in(decision) ((decision) >> 4 & 15)
#define old_in(decision) (live_in(decision) & ~new_in(decision))
#define lives_in(decision) ((decision) >> 8 & 255)
#define SUCCEEDS (1 << 16)
#define SOME_BEGUN (1 << 25)
#define cut_bit(a, b) (1 << (18 + a + b))
#define across(map, a, b) (adjacent(a, b) && has(live_in(map), b) && !((map) & cut_bit(a, b)))
#ifdef SPARES
/* And who holds each rank, as two bits that are 0 for its home. */
#define each_rank(r) for (r : 0 .. N - 2)
#define holder_in(decision, r) ((decision) >> (26 + 2 * (r)) & 3 ^ (r))
#define holders_in(decision) (live_in(decision) & (bit_of(holder_in(decision, 0)) | \
  bit_of(holder_in(decision, 1)) | bit_of(holder_in(decision, N - 2))))
#define has_no_rank (!me.ranks)
#else
#define holders_in(decision) live_in(decision)
#define has_no_rank false
#endif
/* Findings have the same layout, with members in place of the live, and these flags. */
#define SOME_AHEAD (1 << 16)
#define SOME_UNPREPARED (1 << 17)
#define CASTING_VOTE (1 << 24)

mtype = { survey, findings, proposal, accepted, decision, obituary, link_down, link_up };
mtype = { dead, joiner, member };
mtype = { calm, surveying, reported, stalled, accepting, has_accepted };
mtype = { open, success, failure, missed_it };

typedef Node {
  mtype standing; byte life; byte links; byte epoch; int last;
  byte dead_map;  /* One whose members are known to have all ended. */
  mtype outcome; bit begun; bit prepared;
  byte planned_on;  /* The map whose plan it is bound to. Others may have begun by it. */
  byte ranks;       /* Those that this process acts as. */
  /* These last until the next decision. */
  mtype phase; byte ballot; byte parent; byte awaited; byte children;
  int found; byte found_ballot; int found_vote;
  byte vote_ballot; int vote
};

Node nodes[N];
chan wires[N * N] = [4 * FAULTS + 6] of { mtype, byte, byte, int, byte, int };
byte working[N];
byte cuts[N];
byte faults;
mtype casting_vote[EPOCHS];  /* Once it is taken, the standing of the process that took it. */
byte lives = count(FIRST_MAP);

/* What only the checks may read. */
int decided[EPOCHS];
byte started_in[EPOCHS];
byte prepared_in[EPOCHS];
#ifdef SPARES
byte acted_as_in[EPOCHS];
#endif
mtype fate = open;
byte plan_in_use;
bit new_job;  /* The story ends as it begins. */

hidden byte i, j, kind, epoch, ballot, vote_ballot, reach, voters;
hidden int body, vote;

#define me nodes[self]
#define is_lowest has_lowest(bit_of(self), live_in(me.last))

inline send(to, what, content) {
  if
  :: has(me.links & working[self], to) ->
     assert(nfull(wire(self, to)));
     if
     :: what == findings ->
        wire(self, to)!what, me.epoch, me.ballot, content, me.found_ballot, me.found_vote
     :: what == obituary -> wire(self, to)!what, me.dead_map, 0, 0, 0, 0
     :: what == decision -> wire(self, to)!what, me.epoch, 0, content, 0, 0
     :: else -> wire(self, to)!what, me.epoch, me.ballot, content, 0, 0
     fi
  :: else
  fi
}

inline send_to_all(set, what, content) {
  each(i) { if :: has(set, i) -> send(i, what, content) :: else fi }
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
  fate = how; me.outcome = how; me.prepared = 0; me.begun = 0; me.planned_on = 0
}

inline set_link(a, b, news) {
  working[a] = working[a] ^ bit_of(b); working[b] = working[b] ^ bit_of(a);
  if :: nodes[a].standing != dead -> wire(b, a)!news, 0, 0, 0, 0, 0 :: else fi;
  if :: nodes[b].standing != dead -> wire(a, b)!news, 0, 0, 0, 0, 0 :: else fi
}

inline drain(from, to) {
  do
  :: nempty(wire(from, to)) -> wire(from, to)?_, _, _, _, _, _
  :: empty(wire(from, to)) -> break
  od
}

inline end_life() {
  me.standing = dead; me.links = 0; me.epoch = 0; me.last = 0; me.outcome = missed_it;
  me.dead_map = 0; me.ranks = 0;
  me.prepared = 0; me.begun = 0; me.planned_on = 0;
  forget_wave();
  each(i) {
    drain(i, self);
    if :: has(working[self], i) -> set_link(self, i, link_down) :: else fi
  }
}

inline begin_life() { me.standing = joiner; me.life = lives; lives++ }

/* It begins, or goes on from where it stood. */
inline start() {
  if :: !me.planned_on -> me.planned_on = me.epoch :: else fi;
  assert(!plan_in_use || plan_in_use == me.planned_on);  /* One plan, whoever begins when. */
  plan_in_use = me.planned_on; me.begun = 1;
  started_in[me.epoch] = started_in[me.epoch] | bit_of(self)
}

#ifdef SPARES
/* A rank stays with a member that survives. Any other goes to a free node: a live one if there is
 * one, and its home before the rest. */
inline give_out_ranks() {
  reach = 0; voters = 0;  /* The places that are taken, and the ranks that have one. */
  for (kind : 0 .. 4) {
    each_rank(j) {
      each(i) {
        if
        :: !has(voters, j) && !has(reach, i) &&
           (kind == 0 && i == holder_in(me.last, j) && has(old_in(body), i) ||
            (kind == 1 && i == j || kind == 2) && has(live_in(body), i) ||
            kind == 3 && i == j || kind == 4) ->
           reach = reach | bit_of(i); voters = voters | bit_of(j); body = body | (i ^ j) << (26 + 2 * j)
        :: else
        fi
      }
    }
  }
}

inline take_ranks(chosen) {
  each_rank(j) { me.ranks = me.ranks | (holder_in(chosen, j) == self) << j };
  assert(count(me.ranks) <= 1);                    /* A process has one rank for life. */
  assert(!(acted_as_in[me.epoch] & me.ranks));     /* Two processes never hold one rank. */
  acted_as_in[me.epoch] = acted_as_in[me.epoch] | me.ranks;
  /* With so few nodes, no rank is absent while one is idle. holders.pml has the rule for more. */
  assert(me.ranks || count(holders_in(chosen)) == N - 1)
}
#else
#define give_out_ranks() skip
#define take_ranks(chosen) skip
#endif

inline settle(chosen, before) {
  if
  :: me.outcome == open && (chosen & SUCCEEDS) -> conclude(success)
  :: me.outcome == open && !(chosen & SUCCEEDS) &&
     (holders_in(chosen) != before || new_in(chosen) & holders_in(chosen)) ->
     conclude(failure)
  :: else ->
     me.prepared = 0;
     if
     :: me.outcome == open && (chosen & SOME_BEGUN) && !me.planned_on -> me.planned_on = me.epoch - 1
     :: else
     fi;
     if :: me.begun -> start() :: else fi
  fi
}

inline install(number, chosen, from) {
  assert(decided[number] == 0 || decided[number] == chosen);  /* One map. */
  decided[number] = chosen;
  /* A minority never proceeds, and a half only with a new process for each of the other nodes. */
  voters = live_in(decided[number - 1]);
  assert(number == 1 || 2 * count(old_in(chosen)) > count(voters) ||
         2 * count(old_in(chosen)) == count(voters) &&
         !(nodes_of(voters) & ~nodes_of(live_in(chosen))));
  kind = (number == me.epoch + 1 && has(live_in(chosen) & ~new_in(chosen), self));
  voters = holders_in(me.last);
  me.epoch = number; me.last = chosen;
  forget_wave();
  send_to_all(me.links & ~bit_of(from), decision, chosen);
  if
  :: me.standing == member && kind -> settle(chosen, voters)
  :: me.standing == member && !kind -> end_life()
  :: me.standing == joiner && has(lives_in(chosen), me.life) -> me.standing = member
  :: else
  fi;
  if :: me.standing == member -> take_ranks(chosen) :: else fi;
  /* The decision may be older than what this node has seen of its links. */
  kind = 0;
  each(i) { kind = kind || across(me.last, self, i) && !has(me.links, i) };
  if :: me.standing == member && kind -> lead() :: else fi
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
  me.links = (kind == link_up -> me.links | bit_of(from) : me.links & ~bit_of(from));
  if :: kind == link_up && me.epoch > 0 -> send(from, decision, me.last) :: else fi;
  if
  :: me.phase != calm ||
     me.standing == member && kind == link_down && across(me.last, self, from) ->
     lead()
  :: else
  fi
}

/* A joiner is then as it would be after a restart, but for its links. */
inline forget_map() {
  me.dead_map = me.epoch; me.epoch = 0; me.last = 0;
  forget_wave();
  send_to_all(me.links, obituary, 0)
}

inline receive(from) {
  wire(from, self)?kind, epoch, ballot, body, vote_ballot, vote;
  if
  :: kind == link_down || kind == link_up -> on_link_news(from)
  :: kind == obituary ->
     if
     :: me.standing == joiner && epoch == me.epoch -> forget_map()
     :: me.epoch == 0 && me.phase != calm -> lead()
     :: else
     fi
  :: kind == decision && epoch == me.dead_map -> send(from, obituary, 0)
  :: kind == decision && epoch != me.dead_map ->
     if :: epoch > me.epoch -> install(epoch, body, from) :: else fi
  :: else -> if :: epoch == me.epoch -> on_wave(from) :: else fi
  fi
}

inline report() {
  if
  :: me.standing == joiner -> body = bit_of(self) << 4 | bit_of(me.life) << 8
  :: me.standing == member && has_no_rank -> body = bit_of(self)
  :: else -> body = bit_of(self) | (me.outcome != open -> SOME_AHEAD : 0) |
                    (me.prepared -> 0 : SOME_UNPREPARED) | (me.planned_on -> SOME_BEGUN : 0)
  fi;
  each(i) { body = body | (adjacent(self, i) && !has(me.links, i) -> cut_bit(self, i) : 0) };
  body = body | (is_lowest && casting_vote[me.epoch] == me.standing -> CASTING_VOTE : 0);
  merge(body, me.vote_ballot, me.vote);
  if
  :: me.parent == self -> me.phase = stalled
  :: else -> me.phase = reported; send(me.parent, findings, me.found); forget_findings()
  fi
}

inline propose() {
  if
  :: me.found_ballot > 0 -> body = me.found_vote
  :: else -> body = me.found & ~(SOME_AHEAD | SOME_UNPREPARED | CASTING_VOTE) | new_in(me.found) |
                    ((me.found & SOME_AHEAD) || !(me.found & SOME_UNPREPARED) -> SUCCEEDS : 0);
     give_out_ranks()
  fi;
  accept(body)
}

inline finish_accepting() {
  if
  :: me.parent == self -> epoch = me.epoch + 1; body = me.vote; install(epoch, body, self)
  :: else -> me.phase = has_accepted; send(me.parent, accepted, 0)
  fi
}

#define lead_over_half(it) (2 * count(live_in(it.found)) - count(live_in(it.last)))
#define unheard(it) (live_in(it.last) & ~live_in(it.found))
#define rest_are_back(it) (!(nodes_of(unheard(it)) & ~nodes_of(new_in(it.found))))
#define is_tied(it) (it.phase == stalled && lead_over_half(it) == 0 && rest_are_back(it))
#define half_will_do (is_tied(me) && (me.found & CASTING_VOTE))
#define has_quorum (me.epoch > 0 && (lead_over_half(me) > 0 || half_will_do))
#define leads_to_tie(it) (it.epoch == me.epoch && it.ballot == me.ballot && is_tied(it))
#define hears_of_tie (leads_to_tie(nodes[0]) || leads_to_tie(nodes[1]) || \
                      leads_to_tie(nodes[N - 2]) || leads_to_tie(nodes[N - 1]))
#define may_take_vote (is_lowest && casting_vote[me.epoch] == 0)
#define all_are_new (me.phase == stalled && new_in(me.found) == bit_of(N) - 1)
#define at_work (me.standing == member && me.phase == calm && me.outcome == open)
#define all_of(set) (set[me.epoch] == holders_in(me.last))
#ifdef RIVALS
#define may_cut (faults == self + other - 1)
#define may_heal (faults == 3 && other == 1)
#define may_fail false
#else
#define may_fail (faults < FAULTS)
#define may_cut may_fail
#define may_heal may_fail
#endif
#define sees_down(a, b) (nodes[a].standing != dead && !has(nodes[a].links | working[a], b) && \
                         len(wire(b, a)) == 0)

proctype Life(byte self) {
end:
  do
  :: d_step { at_work && !me.begun -> start() }
  :: d_step { at_work && !me.prepared && all_of(started_in) ->
              me.prepared = 1; prepared_in[me.epoch] = prepared_in[me.epoch] | bit_of(self) }
  :: d_step { at_work && all_of(prepared_in) -> conclude(success) }

  :: d_step { me.standing == joiner && me.phase == calm && me.links -> lead(); skip }
  :: d_step { me.phase == surveying && !me.awaited -> report(); skip }
  :: d_step { me.phase == stalled && has_quorum -> propose(); skip }
  :: d_step { hears_of_tie && may_take_vote -> casting_vote[me.epoch] = me.standing; lead(); skip }
  :: d_step { all_are_new && me.epoch > 0 -> forget_map(); skip }
  :: d_step { all_are_new && me.epoch == 0 && !new_job ->
              each(i) { assert(nodes[i].standing != member) }; new_job = 1 }
  :: d_step { me.phase == accepting && !me.awaited -> finish_accepting(); skip }

  :: d_step { may_fail && at_work -> faults++; lead(); skip }  /* A deadline passes. */
  :: d_step { may_fail && me.standing != dead -> faults++; end_life(); skip }
  :: d_step { may_fail && me.standing == dead -> faults++; begin_life() }
#ifdef REBOOTS
  :: d_step { may_fail && me.standing != dead -> faults++; end_life(); begin_life() }
#endif
  od
}

proctype LinkEnd(byte self; byte other) {
end:
  do
  :: d_step { len(wire(other, self)) > 0 -> receive(other); skip }
  :: d_step { self < other && !has(cuts[self], other) && sees_down(self, other) &&
              sees_down(other, self) && may_link(self, other) ->
              set_link(self, other, link_up); skip }
  :: d_step { self < other && may_cut && has(working[self], other) ->
              faults++; cuts[self] = cuts[self] | (LASTING_CUTS -> bit_of(other) : 0);
              drain(self, other); drain(other, self); set_link(self, other, link_down); skip }
  :: d_step { may_heal && has(cuts[self], other) ->
              faults++; cuts[self] = cuts[self] ^ bit_of(other) }
  od
}

/* Wherever nodes in reach of each other are a majority of the latest map that any of them has heard
 * of, they are all members that have an outcome, and no recovery is left over. So they are if half
 * are members, the rest of its nodes are in reach too, and its casting vote has not
 * gone to the other half. If all nodes are in reach and none is a member, a new job has begun. */
inline check_for_hangs(origin) {
  reach = bit_of(origin);
  each(i) { each(j) { reach = reach | (has(reach, j) -> working[j] : 0) } };
  voters = 0;
  each(i) { voters = voters + (nodes[i].standing != joiner) };
  assert(new_job || voters > 0 || reach != bit_of(N) - 1);
  epoch = 1;
  each(i) { epoch = (has(reach, i) && nodes[i].epoch > epoch -> nodes[i].epoch : epoch) };
  voters = 0;
  each(i) { voters = voters | (nodes[i].standing == member -> bit_of(i) : 0) };
  body = live_in(decided[epoch]);
  voters = voters & reach & body;
  kind = 2 * count(voters) > count(body) ||
         2 * count(voters) == count(body) && !(nodes_of(body) & ~nodes_of(reach)) &&
         casting_vote[epoch] != (has_lowest(voters, body) -> joiner : member);
  each(i) {
    assert(!kind || !has(reach, i) ||
           nodes[i].standing == member && nodes[i].phase == calm && nodes[i].outcome != open)
  }
}

init {
  byte a, b;
  atomic {
    decided[1] = FIRST_MAP;
    each(a) {
      nodes[a].phase = calm;
      if
      :: has(FIRST_MAP, a) ->
         nodes[a].standing = member; nodes[a].life = a; nodes[a].epoch = 1;
         nodes[a].last = FIRST_MAP; nodes[a].outcome = open
      :: else -> nodes[a].standing = dead; nodes[a].outcome = missed_it
      fi;
#ifdef SPARES
      if :: a < N - 1 -> nodes[a].ranks = bit_of(a) :: else -> nodes[a].outcome = missed_it fi;
#endif
      run Life(a);
      each(b) {
        if :: adjacent(a, b) -> run LinkEnd(a, b) :: else fi;
        if
        :: has(FIRST_MAP, a) && across(FIRST_MAP, a, b) -> working[a] = working[a] | bit_of(b)
        :: else
        fi
      };
      nodes[a].links = working[a]
    }
  };
  faults = FAULTS;  /* At any moment: the faults are over. */
  timeout;
  d_step { each(a) { check_for_hangs(a) }; skip }
}
