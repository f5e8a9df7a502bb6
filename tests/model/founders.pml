// The first map of an attempt that begins without some nodes: src/bootstrap/attempt_note.hpp.
//
// recovery.pml shows that the voters on one map choose one successor. So here a map is made in one
// step, by any set of processes that may. Node 2 is absent: its first process is no founder. Any
// node may start anew at any time, and members may lose any of their number. It checks that ranks
// only ever run under the successors of one first map, since a second would use their stamps again.
//
// A run without a name may make another first map, of all its nodes: src/runtime/checkpoint_witness.hpp.
// There it checks that no program begins afresh while a machine that has seen a checkpoint is up.
#define NODES 3
#define ALL 7
#define PRESENT 3
#define IS_WITHIN(some, others) (((some) & ~(others)) == 0)

byte running = PRESENT, founders = PRESENT, members;
byte first_maps;  // Under which any rank has run.

proctype attempt() {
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

byte have_seen, have_note;  // Each node has a machine of its own.
bool in_memory, on_disk;

proctype run_without_a_name(bool uses_disks) {
  byte some;
  do
  :: atomic {
       select(some : 1 .. 7);
       if
       :: members = members & ~some  // They are restarted.
       :: members = members & ~some; have_seen = have_seen & ~some; have_note = have_note & ~some
       :: members != 0 -> members = members | some
       :: members == ALL -> in_memory = true; have_seen = have_seen | some; have_note = have_note | some
       :: members == ALL && in_memory -> have_seen = have_seen | some;
          have_note = have_note | some  // after a restore
       :: members == ALL && in_memory -> on_disk = uses_disks
       :: on_disk = false
       :: members == 0 ->
          in_memory = on_disk;
          if
          :: have_note != 0 && !on_disk -> break  // The job is ended.
          :: else -> members = ALL; assert(in_memory || have_seen == 0)
          fi
       fi;
       some = 0
     }
  od
}

init {
  if
  :: run attempt()
  :: run run_without_a_name(false)
  :: run run_without_a_name(true)
  fi
}
