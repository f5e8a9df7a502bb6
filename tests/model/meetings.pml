/* A node's ranks settle short calls among themselves, after src/runtime/meetings.cpp.
 *
 * Three ranks make -DCALLS calls. A rank may find any call unfit for a meeting, and may lose patience at
 * any moment. One that refuses itself only saves another the trouble. A call that goes to the node may
 * fail there without waiting for anybody, so the rank simply goes on.
 *
 * The assertions: a call is settled here on all ranks or on none, and with the
 * inputs and slices of that very call.
 *
 * The node may be upset at any moment, as by the end of an era, and then fails every call. No call
 * that a rank begins after that may be settled here. */

#define RANKS 3
#define PLACE(side, rank) ((side) * RANKS + (rank))
#define ARRIVED(call) (2 * (call))
#define REFUSED(call) (2 * (call) + 1)

byte mark[2 * RANKS];
byte input[2 * RANKS];
byte slice[2], slice_mark[2];  /* Of rank 0 alone, by side. */
bit met[CALLS + 1], went_to_node[CALLS + 1];
bit upsets;

/* One compare-and-swap: a place's mark for a call is written once. */
inline decide(place, how) {
  atomic { if :: mark[place] < ARRIVED(call) -> mark[place] = how :: else fi }
}

active [RANKS] proctype rank() {
  byte call, other;
  bit side, read, proved;
  for (call : 1 .. CALLS) {
    read = upsets;
    if
    :: goto to_node
    :: read == proved -> input[PLACE(side, _pid)] = call
    fi;
    decide(PLACE(side, _pid), ARRIVED(call));
    for (other : 0 .. RANKS - 1) {
      decide(PLACE(side, other), REFUSED(call));  /* Waiting longer is only another interleaving. */
      if :: mark[PLACE(side, other)] != ARRIVED(call) -> goto to_node :: else fi
    }
    for (other : 0 .. RANKS - 1) { assert(input[PLACE(side, other)] == call) }
    if
    :: _pid == 0 -> slice[side] = call; slice_mark[side] = call
    :: _pid != 0 && slice_mark[side] == call -> assert(slice[side] == call)
    :: else
    fi;
    side = 1 - side;
    atomic { met[call] = 1; assert(!went_to_node[call] && !read) }
    goto next;
to_node:
    atomic { went_to_node[call] = 1; assert(!met[call]); proved = (upsets -> proved : read) }
next:
    other = 0
  }
}

#if CALLS <= 2  /* With more it takes minutes. */
active proctype node() { upsets = 1 }
#endif
