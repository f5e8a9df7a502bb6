// Requests to go back to an older checkpoint: src/storage/going_back.hpp.
//
// A run has three disks, and has confirmed checkpoints 1 and 2. One disk may have missed the
// second. An operator gives commands to any disk at any time: twice, in part, with another name, or
// to a live attempt. Each attempt has two or three disks, and may lose its power at any step. It
// checks that:
//
// 1. A run goes back only if most of its disks were last asked for that checkpoint.
// 2. No request acts once the run has confirmed a record that was begun after it.
// 3. If all disks were last asked for one checkpoint, the next attempt has that one. If only some
//    were, and one of those takes part, it may instead say that the request is void.
// 4. The checkpoint that was the newest stays on its disks until the run has confirmed another.
//
// -DBUG plants one of these. Beside each are the commands and the attempts that show it.
mtype = {
  one_disk_decides,                    // 1 1
  a_record_ends_no_request,            // 2 2
  the_first_name_wins,                 // 3 1
  disks_that_differ_are_outvoted,      // 3 1
  a_void_request_is_not_told,          // 1 1
  a_command_claims_nothing,            // 3 1
  only_asked_disks_keep_the_newest,    // 2 1
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define BIT(number) (1 << (number))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
#define EACH(disk) for (disk : 0 .. 2)
#define IS_HERE(disk) (here & BIT(disk))

// An attempt's claim is odd, and a command's is even. A record's stamp is twice its attempt's claim,
// plus its call.
byte claim[3] = 3, record[3] = 7, named[3] = 2;  // `named` is the record's checkpoint.
byte stored[3] = 6;                              // A bit for each checkpoint.
byte request[3], requested_in[3];                // A checkpoint, and the command's claim.
#define HAS_REQUEST(disk) \
  (request[disk] != 0 && (record[disk] / 2 < requested_in[disk] || planted(a_record_ends_no_request)))

// Only the checks read these.
byte last_asked[3];
byte unanswered;  // The disks that have had a command since the last attempt made its choice.
byte fresh;       // Those whose command the run has not gone past.
byte passing;     // Those of them that the record being written would go past.
#define ASKED_FOR(checkpoint) \
  ((last_asked[0] == checkpoint) | (last_asked[1] == checkpoint) << 1 | (last_asked[2] == checkpoint) << 2)

active proctype operator() {
  byte given, disk, name, own;
end:
  do
  :: atomic {
      given < COMMANDS -> given++;
      select(disk : 0 .. 2); select(name : 1 .. 2);
      own = claim[disk] / 2 * 2 + 2;
      if :: planted(a_command_claims_nothing) :: else -> claim[disk] = own fi
    }
    d_step {
      if
      :: claim[disk] <= own ->  // Otherwise the command begins again.
        if
        :: planted(the_first_name_wins) && HAS_REQUEST(disk)
        :: else -> request[disk] = name; requested_in[disk] = own
        fi;
        last_asked[disk] = name;
        unanswered = unanswered | BIT(disk); fresh = fresh | BIT(disk); passing = passing & ~BIT(disk)
      :: else
      fi;
      disk = 0; name = 0; own = 0
    }
  od
}

byte here, attempt, chosen, newest, at, asking, names, written;
bool stands, is_told;

// `chosen` is 0 if the attempt is refused.
inline judge() {
  newest = 0; asking = 0; names = 0; stands = false;
  EACH(at) { if :: IS_HERE(at) && record[at] >= record[newest] || !IS_HERE(newest) -> newest = at :: else fi }
  EACH(at) {
    if
    :: IS_HERE(at) && HAS_REQUEST(at) ->
      asking = asking | BIT(at); names = names | BIT(request[at]);
      stands = stands || record[at] == record[newest]
    :: else
    fi
  }
  stands = stands || COUNT(asking) > 1 || planted(one_disk_decides) && asking != 0;
  if
  :: planted(disks_that_differ_are_outvoted) && asking == 7 -> names = BIT((request[0] + request[1] + request[2] + 1) / 3)
  :: else
  fi;
  newest = named[newest];
  is_told = !stands && asking != 0 && !planted(a_void_request_is_not_told);
  if
  :: !stands || names == BIT(newest) -> chosen = newest
  :: stands && names != BIT(newest) ->
    chosen = (COUNT(names) == 1 && (COUNT(asking) > 1 || planted(one_disk_decides)) -> names / 2 : 0)
  fi
}

inline check_choice() {
  assert(chosen == newest || COUNT(ASKED_FOR(chosen)) > 1);
  assert(chosen == newest || ASKED_FOR(chosen) & fresh);
  assert((unanswered & here & ~ASKED_FOR(chosen)) == 0 || is_told && unanswered != 7);
  unanswered = unanswered & ~here
}

// On each disk in turn, and then it is confirmed.
inline write_record(call) {
  passing = fresh;
  do
  :: atomic {
      written != here ->
      if :: here & ~written & 1 -> at = 0 :: here & ~written & 2 -> at = 1 :: here & ~written & 4 -> at = 2 fi;
      if :: claim[at] > attempt -> goto over :: else fi;
      assert(call == 0 || unanswered != 7);
      record[at] = 2 * attempt + call; named[at] = chosen; written = written | BIT(at);
      if :: COUNT(written) > 1 -> fresh = fresh & ~passing; passing = 0 :: else fi
    }
  :: written == here -> break
  :: goto over
  od;
  written = 0
}

active proctype attempts() {
  byte begun;
  if :: record[2] = 6; named[2] = 1; stored[2] = 2 :: skip fi;
end:
  do
  :: atomic {
      begun < ATTEMPTS -> begun++;
      if :: here = 3 :: here = 5 :: here = 6 :: here = 7 fi;
      // The claims and the choice are one step, since the founders judge again once they have claimed.
      d_step {
        attempt = 0;
        EACH(at) { if :: IS_HERE(at) && claim[at] > attempt -> attempt = claim[at] :: else fi }
        attempt = attempt / 2 * 2 + 3;
        judge()
      }
      if :: chosen == 0 -> goto over :: else fi;
      d_step { check_choice(); EACH(at) { if :: IS_HERE(at) -> claim[at] = attempt :: else fi } }
    }
    write_record(0);
    d_step {
      EACH(at) {
        if
        :: IS_HERE(at) && stored[at] & BIT(newest) && newest != chosen ->
          if
          :: planted(only_asked_disks_keep_the_newest) && request[at] == 0 -> stored[at] = stored[at] & ~BIT(newest)
          :: else
          fi;
          assert(stored[at] & BIT(newest))
        :: else
        fi
      }
      chosen = 3;  // It stands for every later one.
      EACH(at) { if :: IS_HERE(at) -> stored[at] = stored[at] | BIT(chosen) :: else fi }
    }
    write_record(1);
over:
    skip;
    d_step {
      here = 0; attempt = 0; chosen = 0; newest = 0; at = 0; asking = 0; names = 0; written = 0;
      passing = 0; stands = false; is_told = false
    }
  od
}
