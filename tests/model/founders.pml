// The first map of an attempt that begins without some nodes: src/bootstrap/attempt_note.hpp.
//
// recovery.pml shows that the voters on one map choose one successor. So here a map is made in one
// step, by any set of processes that may. Node 2 is absent: its first process is no founder. Any
// node may start anew at any time, and members may lose any of their number. It checks that ranks
// only ever run under the successors of one first map, since a second would use their stamps again.
#define NODES 3
#define ALL 7
#define PRESENT 3
#define IS_WITHIN(some, others) (((some) & ~(others)) == 0)

byte running = PRESENT, founders = PRESENT, members;
byte first_maps;  // Under which any rank has run.

active proctype attempt() {
  byte some, needed;
  do
  :: atomic {
       select(some : 1 .. 7);
       if
       :: running = running | some; founders = founders & ~some; members = members & ~some
       :: running = running & ~some; founders = founders & ~some; members = members & ~some
       :: members != 0 && IS_WITHIN(some, running) -> members = members | some
       // A process that has been a member never forgets that map, and so answers for no other.
       :: IS_WITHIN(some, running & ~members) ->
          if :: some & founders -> needed = PRESENT :: needed = ALL fi;
          if
          :: IS_WITHIN(needed, some) ->
             running = running & ~(some & ~founders);  // These refuse to enter.
             members = members | some & running;
             if :: some & running -> first_maps++ :: else fi;
             assert(first_maps <= 1)
          :: else
          fi
       fi;
       some = 0; needed = 0
     }
  od
}
