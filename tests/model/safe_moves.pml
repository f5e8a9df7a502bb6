// No move makes a checkpoint less safe: src/grid/movers.hpp and src/checkpoint/hand_over.cpp.
//
// -DRANKS nodes hold a rank each, and two more are idle. Each node lies in any of three domains,
// such as columns. Rank 0 may move after either of two saves, and its node may yet stay. One domain
// is lost at any moment, and its nodes are restarted. It checks that:
//
// 1. A checkpoint that would have outlived the loss without the move outlives it.
// 2. What an idle node brings to a restore is of the confirmed checkpoint.
// 3. A move is declined only if no node that stays could keep the images safe.
//
// -DBUG plants one of these. Beside each are the ranks that show it.
mtype = {
  move_needs_no_safe_keeper,      // 2
  idle_nodes_keep_nothing,        // 2
  any_idle_node_takes_the_ranks,  // 2
  entrusted_images_outlast_saves, // 2
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define NODES (RANKS + 2)
#define NOBODY 9
#define has(set, i) (((set) >> (i)) & 1)
#define each_rank(r) for (r : 0 .. RANKS - 1)

byte domain[NODES];
byte keepers[RANKS];  // Of each image: the nodes whose ranks have it.
byte saves, successor = NOBODY, entrusted, entrusted_save;
bool has_moved;
byte r, n, lost, fits;

inline save() {
  saves++;
  each_rank(r) { keepers[r] = 1 << r | 1 << (r + 1) % RANKS }
}

// The one of an image's two keepers that stays.
#define sender(r) (r == 0 -> 1 : r)
#define is_with_mover(r) (r == 0 || r == RANKS - 1)
#define was_safe(r) (domain[r] != domain[(r + 1) % RANKS])

// `fits` is whether every image is as safe as it was.
inline entrust() {
  select(n : RANKS .. NODES - 1);
  fits = true; entrusted = 0; successor = NOBODY;
  each_rank(r) {
    if
    :: is_with_mover(r) && RANKS > 2 && domain[3 - sender(r)] != domain[sender(r)] ->
       keepers[r] = keepers[r] | 1 << (3 - sender(r))
    :: !is_with_mover(r) -> skip
    :: else ->
       if
       :: !planted(idle_nodes_keep_nothing) && (domain[n] != domain[sender(r)] || !was_safe(r)) ->
          successor = n; entrusted = entrusted | 1 << r; entrusted_save = saves
       :: else -> assert(domain[n] == domain[sender(r)]); fits = planted(move_needs_no_safe_keeper)
       fi
    fi
  }
}

// A decision with ranks to give out. The first goes to the successor, if that is alive.
inline decide(gone) {
  if :: entrusted_save != saves && !planted(entrusted_images_outlast_saves) -> successor = NOBODY :: else fi;
  each_rank(r) { keepers[r] = keepers[r] & ~(gone) };
  if
  :: successor != NOBODY && !has(gone, successor) ->
     assert(entrusted_save == saves);
     each_rank(r) { keepers[r] = keepers[r] | has(entrusted, r) << successor }
  :: successor == NOBODY || has(gone, successor) || planted(any_idle_node_takes_the_ranks)
  fi;
  successor = NOBODY
}

active proctype job() {
  for (n : 0 .. NODES - 1) { select(r : 0 .. 2); domain[n] = r };
  save();
  do
  :: saves < 2 && !has_moved -> save(); fits = false
  :: !has_moved -> entrust()
  :: fits && !has_moved -> has_moved = true; if :: decide(1) :: break fi
  :: break
  od;
  select(r : 0 .. 2);
  for (n : 0 .. NODES - 1) { lost = lost | (domain[n] == r) << n };
  decide(lost | has_moved);
  each_rank(r) { assert(keepers[r] != 0 || !was_safe(r)) }
}
