// A change of members that is told again, since a rank has dropped the request that failed for it: see
// DueChange in src/engine/commands.hpp. messages.pml has the rest of a message, and changes told once.
//
// In each try one of two ranks sends the other a message, and both then make a collective. They try
// again after a failure. The first collective has failed for a change. Either rank may drop up to
// -DDROPS such outcomes, and its messages then fail until it has had one. It checks that:
//
// 1. A message is received only in the try in which it was sent.
// 2. Both ranks end, in the same try.

// -DBUG plants one of these. Beside each are the drops that show it.
mtype = {
  repeated_change_begins_no_life,       // 1
  repeated_change_waits_for_all_calls,  // 1
  dropped_change_is_not_told_again,     // 1
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define MESSAGE 0
#define CALL 1
#define OUTCOME 2
#define DONE 3

byte sender, drops;
byte front = 1, life = 1;  // A life is known by the number of its first collective.
byte succeeded = 255;      // That collective's number.
byte stage[2] = OUTCOME, number[2], told[2];
bool is_due[2], has_failed[2];
typedef Message { byte in_life; byte in_try };
chan messages = [DROPS + 1] of { Message };

#define FAILS(rank) (told[rank] < life)

proctype rank(byte self) {
  Message message;
end:
  do
  :: d_step { stage[self] == MESSAGE && FAILS(self) -> has_failed[self] = true; stage[self] = CALL }
  :: d_step { stage[self] == MESSAGE && !FAILS(self) && self == sender ->
              message.in_life = life; message.in_try = number[self]; messages!message; stage[self] = CALL }
  :: d_step { stage[self] == MESSAGE && !FAILS(self) && self != sender && len(messages) > 0 ->
              messages?message;
              if
              :: message.in_life == life -> assert(message.in_try == number[self]); stage[self] = CALL
              :: else
              fi }
  :: d_step { stage[self] == CALL -> stage[self] = OUTCOME }
  :: d_step { stage[self] == OUTCOME && number[self] == succeeded -> assert(!has_failed[self]); stage[self] = DONE }
  :: atomic { stage[self] == OUTCOME && number[self] < front && number[self] != succeeded ->
              number[self]++; has_failed[self] = false; stage[self] = MESSAGE;
              if
              :: told[self] = number[self]; is_due[self] = false
              :: drops < DROPS -> drops++; is_due[self] = !planted(dropped_change_is_not_told_again)
              fi }
  od
}

#define HAS_CALLED(rank) (stage[rank] == OUTCOME && number[rank] == front)
#define TELLS(rank) (HAS_CALLED(rank) && is_due[rank])

proctype nodes() {
end:
  do
  :: d_step { (TELLS(0) || TELLS(1)) &&
              (HAS_CALLED(0) && HAS_CALLED(1) || !planted(repeated_change_waits_for_all_calls)) ->
              front++; life = (planted(repeated_change_begins_no_life) -> life : front) }
  :: d_step { HAS_CALLED(0) && HAS_CALLED(1) && !is_due[0] && !is_due[1] -> succeeded = front; front++ }
  od
}

init {
  atomic {
    if :: sender = 0 :: sender = 1 fi;
    run rank(0); run rank(1); run nodes()
  }
  timeout;
  assert(stage[0] == DONE && stage[1] == DONE)
}
