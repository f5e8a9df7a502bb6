// The lease of an MPI attempt's ranks: src/launch/host/rank_lease.cpp.
//
// Three machines share a folder, and any -DNEEDED of them can hold all ranks. The first so many have the
// ranks of an attempt. Machine 0 may be frozen, or hear any of the others or none, at any time. Those
// may leave, and begin the next attempt. It checks that no rank of machine 0 lives once that is prepared.
//
// -DBUG plants one of these. Beside each are the machines needed to show it.
mtype = {
  only_the_launcher_kills,       // 2
  a_tick_alone_renews,           // 2
  buffered_news_counts,          // 2
  only_the_first_founder_waits,  // 2
  the_disk_is_not_read,          // 1
  no_wait_after_the_claim,       // 1
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define LEASE 2
#define END 5
#define NEVER 99
#define least(a, b) ((a) < (b) -> (a) : (b))
#define most(a, b) ((a) > (b) -> (a) : (b))

byte now, until = LEASE, heard[3], read_at, left_at[3] = NEVER, claimed_at = NEVER;
bool is_alive = true, is_frozen, is_buffered[3], is_founder[3];

active proctype all() {
  byte at, proof;
end:
  do
  :: d_step {
       now < END -> now++;
       is_alive = is_alive && (now < until || (planted(only_the_launcher_kills) && is_frozen))
     }
  :: is_frozen = !is_frozen
  :: atomic {
       select(at : 1 .. 2);
       if
       :: left_at[at] == NEVER && is_frozen -> is_buffered[at] = true
       :: left_at[at] == NEVER && !is_frozen -> heard[at] = now
       :: is_buffered[at] && !is_frozen ->
          is_buffered[at] = false;
          heard[at] = (planted(buffered_news_counts) -> now : heard[at])
       :: left_at[at] == NEVER -> left_at[at] = now
       :: left_at[at] != NEVER && claimed_at == NEVER -> is_founder[at] = true
       :: skip
       fi;
       at = 0
     }
  :: !is_frozen && (claimed_at == NEVER || planted(the_disk_is_not_read)) -> read_at = now
  :: d_step {
       !is_frozen && is_alive ->
       // Too few have been silent since then to hold all ranks,
       proof = (NEEDED == 2 -> most(heard[1], heard[2]) : least(heard[1], heard[2]));
       // or all that have ranks have been heard since, and the folder had no newer claim.
       proof = most(proof, (NEEDED == 2 -> least(heard[1], read_at) : read_at));
       until = most(until, (planted(a_tick_alone_renews) -> now : proof) + LEASE);
       proof = 0
     }
  :: claimed_at == NEVER && is_founder[1] + is_founder[2] >= NEEDED -> claimed_at = now
  :: claimed_at != NEVER &&
     (!is_founder[1] || now >= left_at[1] + LEASE) &&
     (!is_founder[2] || now >= left_at[2] + LEASE || planted(only_the_first_founder_waits)) &&
     (NEEDED == 2 || now >= claimed_at + LEASE || planted(no_wait_after_the_claim)) -> assert(!is_alive)
  od
}
