// A torus that has lost a row, and is then cut in two: src/grid/needed_nodes.hpp.
//
// Each node here stands for a row, so the torus is a ring. Of -DNODES, -DSPARES are spare. Node 0
// has been lost, and the job has gone on. A save gives an image to any two nodes that partners may
// be. Then any one node is lost, and repairs, surveys and timeouts come in any order. recovery.pml
// shows that a survey's voters choose one map, so here a map is made in one step. It checks that:
//
// 1. Any map that can hold all ranks has a member that still has the image.
// 2. Once all nodes run again, such a map can be made.
//
// -DBUG plants one of these. Beside each are the nodes and spares that show it.
mtype = {
  majority_does_not_wait,       // 8 1
  needed_piece_times_out,       // 8 1
  partners_count_on_any_piece,  // 8 3
  wait_outlasts_the_repair,     // 8 1
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define EVERY ((1 << NODES) - 1)
#define has(set, i) (((set) >> (i)) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + \
  has(set, 5) + has(set, 6) + has(set, 7) + has(set, 8) + has(set, 9))
#define beside(set) (((set) << 1 | (set) >> 1 | (set) << (NODES - 1) | (set) >> (NODES - 1)) & EVERY)
#define is_needed(set) (count((set) | beside(set)) > SPARES)
#define is_enough(set) (count(set) >= NODES - SPARES)

short running = EVERY & ~1, map = EVERY & ~1, members = EVERY & ~1, keepers;
bool has_struck;
hidden short piece, victims;
hidden byte turn, lost, start;

inline reach(from, among) {
  piece = 1 << from & (among);
  for (turn : 1 .. NODES) { piece = piece | beside(piece) & (among) }
}

#define awaits_repair (is_needed(piece) && (planted(wait_outlasts_the_repair) -> members != map : \
  !is_enough(piece) && (map & ~piece & ~beside(piece & members)) != 0))
#define is_majority (2 * count(piece & members) > count(map))
#define may_decide (is_majority && (!awaits_repair || planted(majority_does_not_wait)))

active proctype job() {
  byte node, other;
  atomic {
    select(node : 1 .. NODES - 1); select(other : 1 .. NODES - 1);
    keepers = 1 << node | 1 << other;
    for (lost : 1 .. NODES - 1) {
      victims = 1 << lost;
      for (start : 1 .. NODES - 1) {
        reach(start, running & ~(1 << lost));
        if
        :: !is_majority && !is_needed(piece) && !planted(partners_count_on_any_piece) ->
           victims = victims | piece
        :: else
        fi
      };
      if :: (keepers & ~victims) == 0 -> goto no_partners :: else fi
    };
    other = 0
  };
  do
  :: atomic {
       select(node : 0 .. NODES - 1);
       reach(node, running);
       if
       :: !has_struck && has(members, node) ->
          has_struck = true; running = running & ~(1 << node); members = members & running
       :: has_struck && !has(running, node) -> running = running | 1 << node
       :: has(running, node) && may_decide ->
          running = running & (piece | ~members);  // Those left out end.
          keepers = keepers & members & piece;
          map = piece; members = piece;
          assert(keepers != 0 || !is_enough(map))
       :: has(members, node) && !may_decide && (!awaits_repair || planted(needed_piece_times_out)) ->
          running = running & ~(1 << node); members = members & running
       :: else
       fi;
       reach(0, running);
       assert(running != EVERY || may_decide);
       node = 0
     }
  od;
no_partners:
  skip
}
