// What a run's disks mean (storage/disk_verdict.hpp), and where its ranks begin (launch/host/seats.hpp).
// journal/decisions/disks-belong-to-machines.md lists where the code differs.
//
// Each machine has one node and one folder. There are fewer ranks than machines, so some machines
// are idle. The *seats* are the machines that have ranks. Each attempt and each save finds any of
// the machines here, and each save has any seats, which stands for reboots, cuts and moves. Any
// write may reach only some disks, and the power may fail after it.
//
//   an attempt  decide > claim > record > (no checkpoint yet: change the voters) > start the ranks
//   a save               claim > record > make room > write the parts > change the voters
//
// A fault empties a folder, damages its parts, or trades it for the one on a shelf. So a disk may
// be unmounted, and come back on any machine. The shelf may instead get a backup of any folder.
// Attempts run one at a time. disks.pml has those that overlap. This checks that:
//
// 1. No attempt begins afresh, or from an older checkpoint, once one is confirmed.
// 2. No part of the confirmed checkpoint is removed, and no disk holds more than two checkpoints.
// 3. An attempt that begins can restore: the disks at its seats have every rank's part. Unless a
//    backup is among them, every disk with a part has a seat, so a damaged file hides no whole one.
// 4. With one machine away or one disk struck, attempts begin and saves go on.
// 5. A checkpoint is refused only if no disk that might yet come would make it whole.
#define ALL ((1 << MACHINES) - 1)
#define SHELF MACHINES
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT4(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define COUNT(set) (COUNT4(set) + COUNT4((set) >> 4))
#define EACH(machines, steps) \
  for (m : 0 .. SHELF) { if :: HAS(machines, m) -> steps :: else fi }; m = 0

// A disk's name is one bit. `old_voters` is 0 except while the voters change. Checkpoints count
// from 1. A copy that its seal gives away has `copy_of`, and no name until it is claimed.
typedef Record { byte stamp; byte checkpoint; byte old_voters; byte voters }
typedef Folder { byte name; byte copy_of; byte claim; Record record; short parts }
#define EVERY_PART ((1 << RANKS) - 1)
#define AS_PARTS(ranks, checkpoint) (((ranks) << RANKS * (checkpoint)) >> RANKS)
#define RANKS_IN(parts, checkpoint) ((((parts) << RANKS) >> RANKS * (checkpoint)) & EVERY_PART)
#define HAS_RECORD(m) (folder[m].record.stamp != 0)
#define COPY_RECORD(to, from) \
  to.stamp = from.stamp; to.checkpoint = from.checkpoint; \
  to.old_voters = from.old_voters; to.voters = from.voters
#define COPY_FOLDER(to, from) \
  to.name = from.name; to.copy_of = from.copy_of; to.claim = from.claim; \
  COPY_RECORD(to.record, from.record); to.parts = from.parts

mtype = { afresh, wait, refuse, restore };

Folder folder[MACHINES + 1];
byte attempt, here, synced, seats;  // Of the live job. Attempt 0 is none.
Record own;
byte used_attempts, saves, faults;
bool has_backed_up;
// Only the checks read these. `relied_on` has the machines that the run may count on, and `struck`
// those whose disks have had a fault that no save has made good.
byte confirmed, relied_on, struck, newest_voters;
// These are all 0 between steps.
Folder blank, traded;
byte m, n, originals, copies, names, found;
mtype verdict;
bool has_majority, is_named;

#define MUST_GO_ON \
  (relied_on != 0 && COUNT(here) >= RANKS && COUNT(relied_on & (struck | (ALL & ~here))) <= 1)

inline choose(some, among) {
  some = among;
  do :: some != 0 -> some = (some - 1) & among :: break od;
  skip  // No jump may lead into a d_step.
}

// A folder with no record has no seal, so it may be a backup. A copy may be stale, so it counts
// only if none of the set is missing.
#define CARRIES(set) (2 * COUNT(set & originals) > COUNT(set) || (set & ~(originals | copies)) == 0)
inline count_votes(machines) {
  EACH(machines, originals = originals | (HAS_RECORD(m) -> folder[m].name : 0);
                 copies = copies | folder[m].copy_of);
  has_majority = CARRIES(own.old_voters) && CARRIES(own.voters);
  originals = 0; copies = 0
}

inline find_parts(machines) {
  found = (own.checkpoint == 0 -> EVERY_PART : 0);
  EACH(machines, found = found | RANKS_IN(folder[m].parts, own.checkpoint))
}

// A rank can read any part on its disk for another. So a machine needs a seat only if it has a
// part that the seats so far lack. Then come the others that have parts. Homes come first.
inline choose_seats() {
  found = 0;
  EACH(here, n = RANKS_IN(folder[m].parts, own.checkpoint) & ~found;
             seats = seats | (n != 0) << m; found = found | n);
  EACH(here, n = RANKS_IN(folder[m].parts, own.checkpoint);
             seats = seats | (n != 0 && COUNT(seats) < RANKS) << m);
  EACH(here, seats = seats | (COUNT(seats) < RANKS) << m);
  n = 0
}

// The one decision. It reads only the folders that are here, and changes none.
inline decide() {
  EACH(here, if :: folder[m].record.stamp > own.stamp -> COPY_RECORD(own, folder[m].record)
                :: else fi;
             names = names | (HAS_RECORD(m) -> folder[m].name : 0));
  count_votes(here);  // for the decision
  find_parts(here);
  if
  :: own.stamp == 0 -> verdict = (here != ALL -> wait : (is_named -> refuse : afresh))
  :: else ->
    if
    :: has_majority && found == EVERY_PART && COUNT(here) >= RANKS ->
      verdict = (own.checkpoint == 0 -> afresh : restore)
    :: else ->
      verdict = (here != ALL || ((own.old_voters | own.voters) & ~names) != 0 -> wait : refuse)
    fi
  fi;
  if :: verdict == afresh || verdict == restore -> choose_seats() :: else fi;
  names = 0
}

inline check_verdict() {
  if
  :: verdict == afresh && own.stamp == 0 -> EACH(ALL, assert(!HAS_RECORD(m)))
  :: verdict == afresh && own.stamp != 0 -> assert(confirmed == 0)
  :: verdict == restore ->
    assert(own.checkpoint >= confirmed);
    find_parts(here & ~seats);
    EACH(here, found = (folder[m].copy_of != 0 -> 0 : found));
    assert(found == 0);
    find_parts(seats);
    assert(found == EVERY_PART && COUNT(seats) == RANKS && (seats & ~here) == 0)
  :: verdict == wait -> assert(!MUST_GO_ON)
  :: verdict == refuse ->
    find_parts(ALL | (folder[SHELF].name != 0) << SHELF);
    assert(own.stamp == 0 || found != EVERY_PART);
    assert(!MUST_GO_ON)
  fi;
  found = 0; seats = 0
}

// Any name that nothing mentions stands for a random one.
inline name_folder() {
  folder[m].name = 0;
  names = own.old_voters | own.voters;
  for (n : 0 .. SHELF) {
    names = names | folder[n].name | folder[n].copy_of |
            folder[n].record.old_voters | folder[n].record.voters
  }
  n = (HAS(names, m) -> MACHINES : m);
  do :: HAS(names, n) -> n++ :: else -> break od;
  assert(n < 8);
  folder[m].name = 1 << n;
  names = 0; n = 0
}

inline create_on(machine) {
  m = machine;
  name_folder();
  folder[m].record.stamp = 1;
  folder[m].record.voters = folder[m].name;
  m = 0
}

// The machines that answer are all that the next step uses.
inline go_on_with_a_majority() {
  d_step { here = synced; synced = 0; count_votes(here) };
  if :: has_majority -> has_majority = false :: else -> goto interrupted fi
}

inline claim_disks() {
  atomic {
    choose(synced, here);
    d_step {
      EACH(synced, folder[m].claim = attempt;
                   if :: folder[m].name == 0 || !HAS_RECORD(m) -> name_folder() :: else fi)
    };
    go_on_with_a_majority()
  }
}

inline confirm_record() {
  do
  :: atomic {
      choose(synced, here);
      d_step { EACH(synced, COPY_RECORD(folder[m].record, own)) };
      go_on_with_a_majority();  // of the record
      if
      :: own.old_voters != 0 -> own.old_voters = 0; own.stamp++
      :: else -> confirmed = own.checkpoint; break
      fi
    }
  od
}

// Every disk that is here becomes a voter. One that is only away stays, if fewer than three would
// be left without it.
inline change_voters() {
  atomic {
    EACH(here, names = names | folder[m].name);
    if :: here != ALL && COUNT(names) < 3 -> names = names | own.voters :: else fi;
    own.old_voters = (names == own.voters -> 0 : own.voters);
    own.voters = names;
    own.stamp++;
    names = 0;
    newest_voters = here;
    relied_on = (relied_on != 0 -> relied_on | here : 0)
  };
  confirm_record()
}

inline note_recovery() {
  atomic {
    relied_on = (COUNT(newest_voters) >= 3 -> newest_voters : relied_on);
    struck = struck & ~newest_voters
  }
}

// The rank at the nth seat writes its own part, and a copy of the next rank's.
inline write_parts() {
  saves++;
  EACH(here, assert(own.checkpoint == confirmed || RANKS_IN(folder[m].parts, confirmed) == 0);
             folder[m].parts = folder[m].parts & AS_PARTS(EVERY_PART, own.checkpoint));
  EACH(seats, folder[m].parts = folder[m].parts | AS_PARTS(1 << n | 1 << (n + 1) % RANKS, saves);
              n++);
  EACH(ALL, for (n : 1 .. SAVES) { found = found + (RANKS_IN(folder[m].parts, n) != 0) };
            assert(found <= 2); found = 0);
  n = 0
}

inline strike() {
  select(n : 0 .. MACHINES - 1);
  struck = struck | 1 << n; faults++;
  if
  :: d_step { COPY_FOLDER(folder[n], blank) }
  :: folder[n].parts != 0 -> folder[n].parts = 0
  :: d_step {
      COPY_FOLDER(traded, folder[n]); COPY_FOLDER(folder[n], folder[SHELF]);
      COPY_FOLDER(folder[SHELF], traded); COPY_FOLDER(traded, blank)
    }
  fi;
  // To forget a backup that nothing can put back saves states.
  if :: faults == FAULTS && folder[SHELF].name == 0 -> COPY_FOLDER(folder[SHELF], blank) :: else fi;
  has_backed_up = has_backed_up || faults == FAULTS;
  n = 0
}

// Stale copies of all of a run's voters cannot be told from a move. So there is one backup at most,
// and none of an only voter.
inline back_up() {
  select(n : 0 .. MACHINES - 1);
  if
  :: folder[n].record.voters != folder[n].name ->
    d_step {
      COPY_FOLDER(folder[SHELF], folder[n]);
      folder[SHELF].copy_of = (HAS_RECORD(n) -> folder[n].name : 0);
      folder[SHELF].name = (HAS_RECORD(n) -> 0 : folder[n].name);
      has_backed_up = true
    }
  :: else
  fi;
  n = 0
}

inline end_job() { attempt = 0; COPY_RECORD(own, blank.record) }

// An attempt may have any number above the claims that it sees, even one below an earlier one's.
inline begin_attempt() {
  atomic {
    end_job();
    choose(here, ALL);
    if :: is_named = true :: skip fi; skip;
    d_step { decide(); check_verdict(); is_named = false };
    select(attempt : 1 .. ATTEMPTS); skip;
    d_step { EACH(here, n = n | folder[m].claim >= attempt) };
    if
    :: verdict == wait || verdict == refuse || n || HAS(used_attempts, attempt) -> goto interrupted
    :: else -> used_attempts = used_attempts | 1 << attempt; verdict = 0
    fi;
    if
    :: own.stamp == 0 && faults > 0 -> goto interrupted  // It would be another run.
    :: own.stamp == 0 && faults == 0 -> d_step { create_on(0); COPY_RECORD(own, folder[0].record) }
    :: else
    fi;
    own.stamp = 16 * attempt
  };
  claim_disks();
  confirm_record();
  if :: own.checkpoint == 0 -> change_voters(); note_recovery() :: else fi
}

inline save() {
  atomic {
    choose(here, ALL);
    d_step {
      count_votes(here);  // for a save
      assert(has_majority || !MUST_GO_ON);
      EACH(here, n = n | folder[m].claim > attempt)
    };
    if :: has_majority && !n -> has_majority = false :: else -> goto interrupted fi
  };
  claim_disks();
  confirm_record();  // A new disk catches up, and an interrupted record is finished.
  atomic {
    choose(seats, here);
    if :: COUNT(seats) == RANKS :: else -> goto interrupted fi;
    d_step { write_parts(); seats = 0 };
    if :: own.checkpoint = saves :: goto interrupted fi
  };
  change_voters();
  note_recovery()
}

init {
  bool ranks_run;
  atomic { if :: create_on(MACHINES - 1) :: skip fi };
  do
  :: if
     :: atomic { faults < FAULTS -> strike() }
     :: atomic { faults < FAULTS && !has_backed_up -> back_up() }
     :: ranks_run = false; begin_attempt(); ranks_run = true
     :: ranks_run && saves < SAVES -> save()
     fi;
     atomic {
       skip;
interrupted:
       if :: !ranks_run -> end_job() :: else fi;
       here = 0; seats = 0; newest_voters = 0; n = 0; verdict = 0; has_majority = false
     }
  od
}
