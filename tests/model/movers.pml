// Nodes that give up their ranks, while others die unnoticed: Agreement::ask_to_leave().
//
// recovery.pml shows that the voters on one map choose one successor, whatever it holds. So here a
// map is made in one step. It checks that a job loses its majority only by deaths.
#define NODES 5
#define ALL 31
#define RANKS 3
#define has(set, i) (((set) >> (i)) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))

byte map = ALL, voters = ALL, dead, leaving;

active proctype job() {
  byte node, next;
  do
  :: atomic {
       select(node : 0 .. 4);
       if
       :: has(voters, node) -> voters = voters & ~(1 << node); dead = dead | 1 << node
       :: has(voters, node) && count(map & ~leaving) > RANKS -> leaving = leaving | 1 << node
       :: 2 * count(voters) > count(map) ->
          if :: next = voters :: next = voters | 1 << node fi;  // One may have been restarted.
          for (node : 0 .. NODES - 1) {
            if
            :: has(leaving & voters, node) && count(next) > 1 -> next = next & ~(1 << node)
            :: skip  // The leader may find that it must stay.
            fi
          };
          map = next; voters = next; dead = 0; leaving = 0
       :: else
       fi;
       assert(2 * count(voters) > count(map) || 2 * count(dead) >= count(map));
       node = 0; next = 0
     }
  od
}
