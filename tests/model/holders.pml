// Who holds which ranks, from one decision to the next: src/membership/takeover.hpp.
//
// recovery.pml shows that all nodes get the same decisions, but has too few nodes for several ranks
// to be absent at once. Here a decision is one step, before which any nodes may die, come back, or
// do both, without end. Of -DNODES, those from -DRANKS on are spares, and the first -DSTEADY never
// fail. It checks that:
//
// 1. A process has one rank for life, and acts as it exactly if the map says so.
// 2. No node is the holder of two ranks.
// 3. A rank is absent only while the job has fewer nodes than ranks.
// 4. The idle are fewer than the holders, and so never a quorum alone.
// 5. If all the ranks of a row lose their holders and cannot go home, and a whole row is idle, then
//    they stay in one row, each in its column, unless ranks must wait. Rows have two nodes.
// 6. With -DSTEADY=1, idle nodes listen. If enough of them have the whole record for all the ranks
//    that need a holder, only those take ranks.
//
// -DBUG plants one of these. Beside each are the nodes, ranks and steady nodes that show it.
mtype = {
  row_takes_the_nearest_nodes,    // 7 4 0
  row_takes_nodes_that_are_dead,  // 7 4 0
  home_comes_before_a_listener,   // 5 3 1
  any_listener_will_do,           // 5 3 1
  late_listeners_are_ruled_out,   // 5 3 1
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define row_of(i) (3 << (i) / 2 * 2)
#define has_row(set, i) (((set) & row_of(i)) == row_of(i))
#define EVERY ((1 << NODES) - 1)
#define NONE NODES
#define has(set, i) (((set) >> (i)) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + \
  has(set, 5) + has(set, 6))
#define rows_in(set) count((set) & (set) >> 1 & 21)

byte live = EVERY;
byte holder[RANKS], acts_as[NODES] = NONE;
byte ended;  // The nodes whose process of the last map is gone.
byte whole, late;  // Idle nodes that have listened since the last save, and for less long.
hidden byte could_replay, node, rank, vacant, orphans, takers, from, to, lost_rows, idle_rows;

inline offer(suits) {
  for (rank : 0 .. RANKS - 1) {
    for (node : 0 .. NODES - 1) {
      if
      :: has(orphans, rank) && has(vacant, node) && (suits) ->
         orphans = orphans ^ 1 << rank; vacant = vacant ^ 1 << node; holder[rank] = node;
         takers = takers | live & 1 << node
      :: else
      fi
    }
  }
}

inline offer_idle_rows() {
  for (from : 0 .. RANKS - 1) {
    for (to : 0 .. NODES - 1) {
      if
      :: has_row(orphans, from) && !planted(row_takes_the_nearest_nodes) &&
         has_row(vacant & (planted(row_takes_nodes_that_are_dead) -> EVERY : live), to) ->
         offer(rank / 2 == from / 2 && node == to / 2 * 2 + rank % 2)
      :: else
      fi
    }
  }
}

inline check_rows() {
  to = 0;
  for (from : 0 .. RANKS - 1) {
    if
    :: has_row(lost_rows, from) && from % 2 == 0 && holder[from] % 2 == 0 &&
       holder[from + 1] == holder[from] + 1 -> to++
    :: else
    fi
  }
  assert(to >= rows_in(lost_rows) || to >= rows_in(idle_rows))
}

inline give_out_ranks() {
  vacant = EVERY; orphans = 0; takers = 0;
  for (rank : 0 .. RANKS - 1) {
    if
    :: has(live & ~ended, holder[rank]) -> vacant = vacant ^ 1 << holder[rank]
    :: else -> orphans = orphans | 1 << rank
    fi
  }
  whole = whole & live & ~ended; late = late & live & ~ended;
  could_replay = count(whole) >= count(orphans);
  if
  :: planted(home_comes_before_a_listener) -> offer(node == rank && has(live, node))
  :: else
  fi;
  if
  :: count(whole) >= count(orphans) && !planted(any_listener_will_do) ||
     whole && planted(late_listeners_are_ruled_out) -> vacant = whole
  :: else ->
     if
     :: count(whole | late) >= count(orphans) -> vacant = whole | late
     :: else
     fi
  fi;
  offer(node == rank && has(live, node));
  if
  :: count(orphans) <= count(vacant & live) || 2 * count(vacant & live) >= count(live) ->
     lost_rows = orphans; idle_rows = vacant & live;
     offer_idle_rows();
     offer(has(live, node));
     check_rows()
  :: else
  fi;
  offer(node == rank);
  offer(!has(live, node));
  offer(true)
}

inline install() {
  for (node : 0 .. NODES - 1) { acts_as[node] = (has(ended, node) -> NONE : acts_as[node]) }
  vacant = EVERY;
  for (rank : 0 .. RANKS - 1) {
    node = holder[rank];
    assert(!has(orphans, rank) && has(vacant, node));
    vacant = vacant ^ 1 << node;
    if
    :: has(takers, node) -> assert(acts_as[node] == NONE); acts_as[node] = rank
    :: else
    fi;
    assert(acts_as[node] == (has(live, node) -> rank : NONE));
    assert(has(live, node) || count(live) < RANKS)
  }
  for (node : 0 .. NODES - 1) { assert(!has(vacant, node) || acts_as[node] == NONE) }
  assert(live == 0 || count(live & vacant) < count(live & ~vacant));
  assert(!could_replay || (takers & ~whole) == 0);
  whole = whole & vacant;
  late = (STEADY == 1 -> vacant & live & ~whole : 0);
  ended = EVERY ^ live
}

active proctype job() {
  byte which;
  d_step { for (rank : 0 .. RANKS - 1) { holder[rank] = rank; acts_as[rank] = rank }; skip }
  do
  :: atomic { select(which : STEADY .. NODES - 1); live = live ^ 1 << which; ended = ended | 1 << which; which = 0 }
  :: d_step { give_out_ranks(); install() }
  :: d_step { late -> whole = whole | late; late = 0 }  // A save.
  od
}
