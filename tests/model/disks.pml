// Attempts of one run on its disks: src/checkpoint/disk_steps.hpp, src/launch/host/attempt_gathering.hpp,
// run_ending.hpp and run_pause.hpp.
//
// Attempts run all at once, and each reaches only some of the disks, which may be other ones for
// each save. That stands for cuts, for lost disks and for empty new ones. Each step touches one
// disk, and writing a file is apart from looking for a rival's. An attempt that is never scheduled
// again has lost its power. Any attempt may have any number, since one that is too low only fails
// its claim. With BACKUPS, the power fails once, and a disk is put back as it was at the
// start, or at any time if that is 2. With 3 it is a snapshot, which passes for the disk. In a
// save, disk 2 may be idle: it then gets no parts, and a record only if its vote is needed.
// It checks that:
//
// 1. No attempt begins from a checkpoint that is older than one which an older attempt confirms,
//    even later. None begins without the run's record.
// 2. Once an attempt has begun, no older one confirms a record that it had yet to start writing.
// 3. The newest confirmed checkpoint is on every disk that it was written to. So is the one from
//    which the newest attempt began, until that attempt confirms another.
// 4. An attempt never begins after an older one's ending, if that counts as recorded.
// 5. Only an attempt that has restored a checkpoint replaces it.
// 6. A disk joins the voters only once it has a record, and its parts unless it is idle. A flush
//    leaves no disk in use without them.
// 7. With PAUSES, an attempt may stop at a checkpoint. The next to begin then has a `resume` that
//    the stopped one had not heard of.
// 8. Every attempt that keeps its power comes to an end.
#ifndef PAUSES
#define PAUSES 0
#endif
#define DISKS 4
#define HAS(set, disk) (((set) >> (disk)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
// The sets of disks that an attempt may reach. A record's list of sets has a bit for each. The run
// begins on set 0. Sets 1 and 2 are majorities of it, and sets 3 to 5 are not.
#define SET(n) \
  ((n) == 0 -> 14 : ((n) == 1 -> 12 : ((n) == 2 -> 7 : ((n) == 3 -> 3 : ((n) == 4 -> 1 : 8)))))
#define FIRST_SET (BACKUPS == 3)  // Snapshots begin on set 1 instead, which has two disks.
// `copies` are the disks that were put back, until they get their next record. The code gives those
// new names, which only delays their votes.
// Disk 3 began as a copy of disk 1, and answers for that only in a set that lacks its own name.
#define PLACES(some, n) ((some) | (HAS(some, 3) && !HAS(SET(n), 3)) << 1)
#define ALL_ARE_HERE(some, n) ((SET(n) & ~PLACES(some, n)) == 0)
// Of two disks, the first has two votes.
#define HAS_SENIOR(some, n) ((n) == 1 && HAS(some, 2) || (n) == 3 && HAS(some, 0))
#define CARRIES(some, n) (2 * COUNT(some) > COUNT(SET(n)) || HAS_SENIOR(some, n))
// A senior may have gone on alone, so its junior cannot vouch for a copy of it.
#define MAY_VOUCH(some, n) (COUNT(SET(n)) != 2 || ((some) & SET(n) & ~copies) == 0)
#define SUFFICES(some, list, n) \
  (!HAS(list, n) || ALL_ARE_HERE(some, n) && MAY_VOUCH(some, n) || \
   CARRIES((some) & ~copies & SET(n), n))
#define IS_QUORUM(some, list) \
  (SUFFICES(some, list, 0) && SUFFICES(some, list, 1) && SUFFICES(some, list, 2) && \
   SUFFICES(some, list, 3) && SUFFICES(some, list, 4) && SUFFICES(some, list, 5))
// But no attempt begins on the word of a senior alone, which may be a snapshot, unless a launcher has
// lived to see that nothing was put back.
#define LACKS_ONE(some, list, n) (HAS(list, n) && !ALL_ARE_HERE(some, n))
#define MAY_BEGIN(some, list) \
  (IS_QUORUM(some, list) && (lost == 0 || !LACKS_ONE(some, list, 3) && !LACKS_ONE(some, list, 1)))
#define HERE (SET(reach) & ~idle)
#define EACH_DISK(steps) \
  do :: atomic { disk < DISKS && !HAS(HERE, disk) -> disk++ } \
     :: disk < DISKS && HAS(HERE, disk) -> steps; disk++ \
     :: atomic { disk == DISKS -> disk = 0 }; break od

// A checkpoint has the number of the attempt that wrote it, and the run begins with checkpoint 0.
// `last` is the newest of its sets.
typedef Record { byte stamp; byte checkpoint; byte sets; byte last }
// Checkpoint 0 may also stand for none, and disks then join as each attempt begins.
bool begins_empty, had_one_voter;
#define HAS_PARTS (!begins_empty || own.checkpoint != 0)
#define STAMP(call) (8 * self + (call))
#define COPY(to, from) \
  to.stamp = from.stamp; to.checkpoint = from.checkpoint; to.sets = from.sets; to.last = from.last
// A run's record is twice the number of its attempt, plus 1 if it tells of the ending.
#define HAS_ENDED(named) ((named) % 2)

byte claim[DISKS], parts[DISKS], named[DISKS], copies, snapshots;
byte paused[DISKS];  // The attempt that has listed there the lives that it had heard of.
byte started, powerless, ended;  // A bit for each attempt.
Record record[DISKS];
// Only the checks read these.
byte written_to[ATTEMPTS + 1], confirmed, newest_begun, began_from, ended_by, paused_by, lost;
byte beside_idle;  // A bit for each checkpoint that was written while disk 2 was idle.
#define WAS_IDLE (HAS(beside_idle, own.checkpoint) << 2)

#define IS_ON(checkpoint, disk) \
  (!HAS(written_to[checkpoint] & ~lost, disk) || HAS(parts[disk], checkpoint))
#define IS_WHOLE(c) (IS_ON(c, 0) && IS_ON(c, 1) && IS_ON(c, 2) && IS_ON(c, 3))
#define MAY_VOTE(disk) (!HAS(SET(own.last), disk) || record[disk].stamp > 0)
#define LACKS_PARTS ((HERE & ~written_to[own.checkpoint]) != 0)
// No rule helps if a snapshot is here, and other voters bear it out that all know too little.
#define KNOWS_AS_MUCH(d, e) \
  (record[d].stamp >= record[e].stamp && named[d] >= named[e] && claim[d] >= claim[e])
#define KNOWS_ALL(d) (HAS(HERE & OTHER_VOTERS, d) && \
  KNOWS_AS_MUCH(d, 0) && KNOWS_AS_MUCH(d, 1) && KNOWS_AS_MUCH(d, 2) && KNOWS_AS_MUCH(d, 3))
#define OTHER_VOTERS (PLACES(HERE, own.last) & SET(own.last) & ~snapshots)
#define IS_MISLED ((HERE & snapshots) != 0 && OTHER_VOTERS != 0 && \
  !(KNOWS_ALL(0) || KNOWS_ALL(1) || KNOWS_ALL(2) || KNOWS_ALL(3)))

inline raise(number, to) { number = (number < to -> to : number) }
inline require_newest() { if :: claim[disk] > self -> goto end :: else fi }

inline claim_and_list() {
  raise(claim[disk], self);
  atomic {
    require_newest();
    if :: record[disk].stamp > own.stamp -> COPY(own, record[disk]) :: else fi;
    raise(newest_pause, paused[disk]);
    raise(newest_named, named[disk])
  }
}

inline write_record() {
  atomic { if :: own.stamp > record[disk].stamp -> COPY(record[disk], own) :: else fi;
           copies = copies & ~(1 << disk) };
  require_newest()  // after the record
}

inline confirm() {
  atomic {
    own.stamp++; was_superseded = newest_begun > self;
    assert(!HAS_PARTS || (MAY_VOTE(0) && MAY_VOTE(1) && MAY_VOTE(2) && MAY_VOTE(3)));
    idle = has_idle << 2;
    if :: !IS_QUORUM(HERE, own.sets) -> idle = 0 :: else fi
  };
  EACH_DISK(write_record());
  atomic {
    assert(!was_superseded);
    assert(newest_begun == self || began_from >= own.checkpoint);
    raise(confirmed, own.checkpoint);
    assert(!HAS_PARTS || (SET(own.last) & ~written_to[own.checkpoint] & ~WAS_IDLE) == 0);
    assert(own.checkpoint != self || !was_refused);
    assert(IS_WHOLE(confirmed))
  }
}

// It does not look for a newer claim, which might come just after the look.
inline remove_older() {
  atomic {
    parts[disk] = parts[disk] & (255 << self | 1 << own.checkpoint) & 255;
    assert(IS_WHOLE(confirmed) && (began_from < confirmed || IS_WHOLE(began_from)))
  }
}

inline write_part() {
  atomic { raise(claim[disk], self); require_newest() };
  remove_older();
  atomic {
    if :: record[disk].stamp == 0 -> COPY(record[disk], own) :: else fi;
    parts[disk] = parts[disk] | 1 << self
  }
}

inline write_named(has_ended) {
  atomic {
    raise(named[disk], 2 * self + has_ended);
    if :: paused[disk] < self -> paused[disk] = 0 :: else fi
  };
  require_newest()  // after the run's record
}

inline write_pause() {
  raise(paused[disk], self);
  require_newest()  // after the pause
}

proctype backup() {
  byte disk, old_claim, old_parts, old_named;
  Record old;
  atomic {
    started == 0 || BACKUPS == 2 -> select(disk : (1 + FIRST_SET) .. 3);
    COPY(old, record[disk]); old_claim = claim[disk]; old_parts = parts[disk]; old_named = named[disk]
  }
  atomic {
    // No other disk knows what an only voter has confirmed, so a backup that lacks its newest record
    // or its ending cannot be told from a move.
    !(disk == 3 && had_one_voter && (old.stamp != record[3].stamp || old_named != named[3])) ->
    powerless = started; lost = 1 << disk;
    COPY(record[disk], old); claim[disk] = old_claim; parts[disk] = old_parts; named[disk] = old_named;
    if :: BACKUPS == 3 -> snapshots = lost :: else -> copies = lost fi
  }
}

proctype attempt(byte self) provided (!HAS(powerless, _pid)) {
  byte reach, idle, disk, newest_named, newest_pause;
  bool is_listed;  // All its lives were heard of by whichever attempt has stopped before.
  bool was_superseded, was_refused, has_idle;
  Record own;
  atomic {
    started = started | (BACKUPS > 0) << self; select(reach : 0 .. 5);
    if :: PAUSES -> is_listed = true :: skip fi
  }
  EACH_DISK(claim_and_list());
  atomic {
    if
    :: own.stamp > 0 && MAY_BEGIN(HERE, own.sets) && !HAS_ENDED(newest_named) && !IS_MISLED &&
       !(is_listed && newest_pause != 0)
    :: else -> goto end
    fi;
    assert(own.stamp > 0 && (ended_by == 0 || ended_by > self));
    assert(!is_listed || paused_by == 0 || paused_by > self || newest_begun > paused_by);
    assert(own.checkpoint >= confirmed || newest_begun > self);
    if :: self > newest_begun -> newest_begun = self; began_from = own.checkpoint :: else fi;
    own.stamp = STAMP(0);
    if
    :: !HAS_PARTS -> own.last = reach
    :: !HAS_PARTS && reach == 1 -> own.last = 5; had_one_voter = BACKUPS > 0  // Partners share disk 3.
    :: else
    fi;
    newest_named = 0; newest_pause = 0; is_listed = 0
  }
  EACH_DISK(write_named(0));

  // First it records what it has loaded as its own, and then perhaps a new checkpoint.
record_it:
  own.sets = own.sets | 1 << own.last;
  confirm();
  if :: own.sets != 1 << own.last -> own.sets = 0; goto record_it :: else fi;
  EACH_DISK(remove_older());
  if
  :: own.checkpoint != self && self <= SAVERS ->
    atomic {
      // A restore may be refused even now, when the state is compared.
      if :: was_refused = true :: skip fi;
      if :: was_refused -> goto end :: else fi;
      if :: MOVES -> select(reach : 0 .. 4) :: else fi;
      if :: IS_QUORUM(HERE, own.sets) :: else -> goto end fi;
      // A flush with nothing new to write.
      if :: HERE == written_to[own.checkpoint] -> assert(!LACKS_PARTS); goto end :: skip fi;
      if :: COUNT(HERE) == 3 -> has_idle = true; idle = 1 << 2 :: skip fi;
      beside_idle = beside_idle | has_idle << self;
      written_to[self] = HERE
    }
    EACH_DISK(write_part());
    atomic { own.checkpoint = self; own.last = reach }
    goto record_it
  :: PAUSES -> EACH_DISK(write_pause()); raise(paused_by, self)
  :: idle = 0; EACH_DISK(write_named(1));
    atomic { assert(newest_begun == self); ended_by = self }
  fi;
end:
  atomic {
    ended = ended | (BACKUPS > 0) << self;
    reach = 0; disk = 0; newest_named = 0; was_superseded = 0; was_refused = 0;
    idle = 0; has_idle = 0; newest_pause = 0; is_listed = 0;
    own.stamp = 0; own.checkpoint = 0; own.sets = 0; own.last = 0
  }
}

init {
  byte n;
  atomic {
    if :: BACKUPS % 2 == 0 -> begins_empty = true :: SAVERS > 0 fi;
    written_to[0] = SET(FIRST_SET);
    for (n : 1 + FIRST_SET .. 3) {
      record[n].stamp = 1; record[n].sets = 1 << FIRST_SET; record[n].last = FIRST_SET; parts[n] = 1
    }
    for (n : 1 .. ATTEMPTS) { run attempt(n) }
    if :: BACKUPS -> run backup() :: else fi
  }
#if BACKUPS
  // Spin's own check of end states would object to the attempts that have lost their power.
  do :: atomic { timeout -> assert((ended | powerless) == (2 << ATTEMPTS) - 2) } od
#endif
}
