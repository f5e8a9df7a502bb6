// What a name means across saves and restores: engine/register.hpp and client/names.hpp.
//
// Four ranks work in pairs under one name, and may pair up anew before any step. They do so by a
// split of all four, or by a subgroup for each pair. Saves may stay open while steps go on, and the
// disk may hold any earlier checkpoint. A fault takes one rank, a whole pair, or nobody, as when a
// program goes back unasked. The job then restores from memory or from disk, or starts over.
// Or a new attempt begins, whose register knows only what the disk says (engine/stored_names.hpp).
//
// recovery.pml shows that the survivors agree, so here the nodes have one register. It checks that
//
// 1. a rank that uses the name has the mate that its step calls for,
// 2. ranks that must make a communicator together all find one, or all find none,
// 3. a subgroup of a step that is done again is never refused as spent, and
// 4. a program that never regroups keeps its handles, and a newcomer finds what the others hold.
#define RANKS 4
#define STEPS 3
#define SAVES 3
#define NONE 0
#define REFUSED 9
#define BEGINNING 1
#define UNKNOWN_SAVE 2
#define each(r) for (r : 0 .. RANKS - 1)
#define mate(r) ((r) ^ pairing[step])
#define wanted(r) (mate(r) + 1)
#define is_with(r, first) (!by_subgroups || r == first || r == mate(first))
#define begins_phase (step == 0 || pairing[step] != pairing[step - 1])
// To open a subgroup again that was discarded is to use a closed name, which counts as a change.
#define is_steady (pairing[STEPS - 1] == 1 && !lets_go && !(discards && by_subgroups))

// The program.
byte pairing[STEPS + 1];
bool by_subgroups;
bool sets_up;   // Each attempt makes the first step's teams before it restores.
bool lets_go;   // It destroys its handle as a phase ends, and begins the next with reopen().
bool keeps;     // It keeps its handle across a restore.
bool discards;  // The pair of rank 0 has no use for its part,
bool discarded; // and seeks none until the next phase or restore.
byte step, done;

// The ranks. A team is its other rank, plus 1.
byte handle[RANKS];
bool has_given_up[RANKS];
byte spent;  // The pairings and ranks of the subgroups that were made since the last restore.

// The register. A drop is noted by the rank that made it, with the clock at that time.
byte team[RANKS], changed_at, dropped_at[RANKS], travelling[RANKS];
bool is_dropped_for_good[RANKS], was_closed, is_spent;

// What a checkpoint says: 3 bits for each rank's team, if the name has no stamp, and SPENT.
#define SPENT 4096
#define teams (team[0] | team[1] << 3 | team[2] << 6 | team[3] << 9)
#define names_to_store (is_spent || was_closed -> SPENT | (changed_at == 0 -> teams : 0) : 0)
short saved_names, disk_names;

// The clock counts the saves and restores that were called. A checkpoint is a step and a clock.
byte clock = UNKNOWN_SAVE, saved = UNKNOWN_SAVE, on_disk = UNKNOWN_SAVE;
byte open_save, open_step, saved_step, disk_step;
byte saves, faults;
byte r, other, first;

inline unlist(rank) {
  team[rank] = NONE; dropped_at[rank] = 0; travelling[rank] = 0;
  is_dropped_for_good[rank] = false; has_given_up[rank] = false
}

inline make() {
  each(r) {
    if
    :: is_with(r, first) ->
       if
       :: team[r] != NONE && team[r] != wanted(r) -> changed_at = clock; is_spent = true
       :: team[r] == NONE && was_closed -> changed_at = clock
       :: team[r] == NONE && !was_closed && is_spent && changed_at == 0 -> changed_at = BEGINNING
       :: else
       fi;
       unlist(r); team[r] = wanted(r); handle[r] = wanted(r)
    :: else
    fi
  };
  if
  :: by_subgroups ->
     other = 1 << (2 * pairing[step] - (first == 0 -> 1 : 2));
     assert((spent & other) == 0);
     spent = spent | other
  :: else
  fi
}

#define is_excused(r) (discarded && (r == 0 || r == mate(0)))

inline reopen_or_make() {
  other = 0;
  each(r) {
    if
    :: is_with(r, first) && !is_excused(r) ->
       if :: handle[r] == NONE && !has_given_up[r] -> handle[r] = team[r] :: else fi;
       other = other | (handle[r] == NONE -> 1 : 2)
    :: else
    fi
  };
  assert(other != 3);
  if :: other == 1 -> make() :: else fi
}

inline drop(rank) {
  if
  :: handle[rank] != NONE && team[rank] != NONE ->
     has_given_up[rank] = true; travelling[rank] = clock
  :: else
  fi;
  handle[rank] = NONE
}

// A communicator goes once any member has dropped it, and a split once all its communicators have.
#define is_gone(r) (team[r] != NONE && (is_dropped_for_good[r] || is_dropped_for_good[team[r] - 1]))
inline settle(checkpoint) {
  each(r) {
    if
    :: dropped_at[r] != 0 && dropped_at[r] < checkpoint -> is_dropped_for_good[r] = true
    :: else
    fi
  };
  other = 0;
  each(r) { other = other | is_gone(r) << r };
  each(r) {
    if
    :: (other >> r & 1) && (by_subgroups || other == 15) -> unlist(r); was_closed = true
    :: else
    fi
  }
}

inline go_back_to(checkpoint, its_step) {
  clock++;
  each(r) {
    if
    :: changed_at >= checkpoint ->
       unlist(r); was_closed = true;
       handle[r] = (handle[r] == NONE -> NONE : REFUSED)
    :: else
    fi;
    dropped_at[r] = 0;
    has_given_up[r] = false;
    assert(handle[r] == NONE || team[r] != NONE || !is_steady);
    if
    :: !keeps || handle[r] == REFUSED -> handle[r] = NONE
    :: else
    fi
  };
  spent = 0; step = its_step; done = 0; discarded = false;
  saved_names = names_to_store
}

inline set_up() {
  each(r) { unlist(r); team[r] = (sets_up -> (r ^ 1) + 1 : NONE); handle[r] = team[r] }
}

#define is_vouched_for(r) ((disk_names >> 3 * (r) & 7) == team[r])
inline begin_attempt() {
  changed_at = 0; was_closed = false;
  set_up();
  is_spent = disk_names >= SPENT;
  other = 0;
  each(r) { other = other | (is_spent && team[r] != NONE && !is_vouched_for(r)) << r };
  each(r) {
    if
    :: (other >> r & 1) || (other != 0 && !by_subgroups) ->
       assert(!is_steady);
       unlist(r); was_closed = true; handle[r] = REFUSED
    :: else
    fi
  };
  saved = UNKNOWN_SAVE; on_disk = UNKNOWN_SAVE; saved_step = disk_step
}

#define all_have_heard (!(travelling[0] | travelling[1] | travelling[2] | travelling[3]))

active proctype job() {
  atomic {
    pairing[0] = 1;
    for (r : 1 .. STEPS - 1) { if :: pairing[r] = pairing[r - 1] :: pairing[r] = pairing[r - 1] + 1 fi };
    if :: by_subgroups = true :: skip fi;
    if :: lets_go = true :: keeps = true :: skip fi;
    if :: discards = true :: skip fi;
    if :: sets_up = true :: skip fi;
    set_up()
  };
end:
  do
  :: atomic {
       select(first : 0 .. 3);
       if
       :: step < STEPS && !(done >> first & 1) && first < mate(first) && (by_subgroups || first == 0) ->
          if
          :: begins_phase && !lets_go && !(sets_up && step == 0) -> make()
          :: else -> reopen_or_make()
          fi;
          each(r) {
            if
            :: is_with(r, first) -> assert(is_excused(r) || handle[r] == wanted(r)); done = done | 1 << r
            :: else
            fi
          };
          if :: discards && first == 0 -> drop(0); drop(mate(0)); discarded = true :: else fi
       :: first == 0 && done == 15 ->
          step++; done = 0; discarded = discarded && !begins_phase;
          if :: lets_go && begins_phase -> each(r) { drop(r) } :: else fi
       :: travelling[first] != 0 ->
          if :: dropped_at[first] == 0 -> dropped_at[first] = travelling[first] :: else fi;
          travelling[first] = 0
       :: first == 0 && done == 0 && open_save == 0 && saves < SAVES ->
          saves++; clock++; open_save = clock; open_step = step
       :: first == 0 && open_save != 0 && all_have_heard ->
          saved = open_save; saved_step = open_step; open_save = 0; open_step = 0;
          settle(saved); saved_names = names_to_store
       :: first == 0 -> on_disk = saved; disk_step = saved_step; disk_names = saved_names
       :: faults < FAULTS && first < 3 ->
          faults++; open_save = 0; open_step = 0;
          each(r) {
            travelling[r] = 0;
            if :: r < first -> handle[r] = NONE :: else fi
          };
          if
          :: go_back_to(saved, saved_step)
          :: saved = on_disk; saved_step = disk_step; go_back_to(saved, saved_step)
          :: saved = UNKNOWN_SAVE; saved_step = disk_step; go_back_to(saved, saved_step)
          :: begin_attempt(); go_back_to(saved, saved_step)
          :: go_back_to(BEGINNING, 0); saved = clock; saved_step = 0  // start_over()
          fi
       :: else
       fi;
       r = 0; other = 0; first = 0
     }
  od
}
