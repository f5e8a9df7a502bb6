/* Standby machines take lost places, after src/launch/host/places.cpp.
 *
 * Hosts 0 to 2 have founded a run, and 3 and 4 stand by. A fault cuts some hosts off, which is also
 * how a pause or a death looks, or starts one again with no memory. What a host has heard of another
 * is as old as its last look across the cut, and it may act on a look after others have acted.
 *
 * The assertions: the smaller side of a cut takes no place from the larger, a claim never loses to
 * one that it replaced, and once all is healed and quiet each place has exactly one host. That only
 * one of two rivals' nodes is in any map meanwhile is recovery.pml's matter, with -DTWINS. */

#define HOSTS 5
#define PLACES 3
#define NONE 9

typedef Standing { byte place; byte tenure }
Standing own[HOSTS];
Standing at_cut[HOSTS];
bit side[HOSTS];
Standing wanted[HOSTS];  /* The claim on which a host has decided. */
byte faults;
hidden byte i, p, best, heard, rank, found, latest, near;

#define NEAR(host, other) (side[host] == side[other])
#define PLACE(host, other) (NEAR(host, other) -> own[other].place : at_cut[other].place)
#define TENURE(host, other) (NEAR(host, other) -> own[other].tenure : at_cut[other].tenure)

inline find_holder(host, place_wanted) {
  best = NONE;
  for (i : 0 .. HOSTS - 1) {
    if
    :: PLACE(host, i) == place_wanted && (best == NONE || TENURE(host, i) > TENURE(host, best)) -> best = i
    :: else
    fi
  }
}

/* The Nth host that waits takes the Nth vacant place. */
inline look(host) {
  heard = 0; rank = 0; found = 0; latest = 0; near = 0;
  for (i : 0 .. HOSTS - 1) {
    rank = rank + (i < host && NEAR(host, i) && own[i].place == NONE);
    latest = (TENURE(host, i) > latest -> TENURE(host, i) : latest);
    near = near + (NEAR(host, i) && own[i].place != NONE)
  }
  for (p : 0 .. PLACES - 1) { find_holder(host, p); heard = heard + (best != NONE && NEAR(host, best)) }
  for (p : 0 .. PLACES - 1) {
    find_holder(host, p);
    if
    :: heard > 0 && (best == NONE || (!NEAR(host, best) && 2 * heard > PLACES)) ->
       if
       :: found == rank ->
          wanted[host].place = p; wanted[host].tenure = latest + 1;
          assert(best == NONE || 2 * near > PLACES);
          assert(best == NONE || wanted[host].tenure > TENURE(host, best))
       :: else
       fi;
       found++
    :: else
    fi
  }
}

inline step(host) {
  if
  :: wanted[host].place != NONE ->
     own[host].place = wanted[host].place; own[host].tenure = wanted[host].tenure;
     wanted[host].place = NONE; wanted[host].tenure = 0
  :: own[host].place != NONE ->
     p = own[host].place; find_holder(host, p);
     if :: best != host -> own[host].place = NONE; own[host].tenure = 0 :: else fi
  :: else -> look(host)
  fi
}

hidden byte round, turn, holders;

init {
  byte host;
  d_step {
    for (i : 0 .. HOSTS - 1) { own[i].place = (i < PLACES -> i : NONE); wanted[i].place = NONE };
    skip
  }
  do
  :: atomic { select (host : 0 .. HOSTS - 1); d_step { step(host); host = 0 } }
  :: atomic {
       faults < FAULTS -> faults++; select (host : 0 .. HOSTS - 1);
       own[host].place = NONE; own[host].tenure = 0; wanted[host].place = NONE; host = 0
     }
  :: atomic {  /* The last cut heals as the next begins. */
       faults < FAULTS -> faults++; select (host : 0 .. 15);
       d_step {
         for (i : 0 .. HOSTS - 1) {
           side[i] = host >> i & 1; at_cut[i].place = own[i].place; at_cut[i].tenure = own[i].tenure
         };
         host = 0
       }
     }
  :: break
  od;
  skip;
  d_step {
    for (i : 0 .. HOSTS - 1) { side[i] = 0 }
    for (round : 1 .. 8) { for (turn : 0 .. HOSTS - 1) { step(turn) } }
    holders = 0;
    for (i : 0 .. HOSTS - 1) { holders = holders + (own[i].place != NONE) }
    /* With no holder left the run is over, and only a founding gives out places. */
    assert(holders == PLACES || holders == 0);
    for (p : 0 .. PLACES - 1) { find_holder(0, p); assert(best != NONE || holders == 0) };
    skip
  }
}
