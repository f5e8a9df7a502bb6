// What messages do to a replay: journal/decisions/messages-and-replays.md. replay.pml has the rest of a
// replay, and messages.pml the rest of a message.
//
// Rank 0 may send rank 1 a message in any of -DSTEPS timesteps, and rank 2 only takes part. Each
// timestep begins with a step that is refused unless the ranks' counts of messages cancel out, and that
// may make a base. Ranks hear of its success when they please. -DFAULTS ranks die. It checks that:
//
// 1. No message is delivered twice, and none is lost, unless all go back.
// 2. No step is refused, since this program receives each message in the timestep of its sending.
// 3. All go back only if a message was sent or awaited since the base.

// -DBUG plants one of these. Beside each are the timesteps and faults that show it.
mtype = {
  message_spoils_until_the_restore,    // 2 1
  counts_outlast_the_base,             // 3 1
  delivery_spoils_nothing,             // 2 1
  base_forgets_an_early_delivery,      // 2 1
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define ALL(test) (test(0) && test(1) && test(2))
bool has_message[STEPS + 1], saves[STEPS + 1];
byte begun, base;  // The last timestep whose step has committed, and the last of those that saved.

// A rank is in timestep `step`. It has done its part there, and has then called the next step.
byte step[3], last_message[3];
bool has_done[3], has_called[3], is_spoilt[3];
short count[3], count_in_call[3];
bool is_on_its_way, is_delivered, has_gone_back;
byte deliveries[STEPS + 1], faults, newcomer = 255;
hidden byte r;

inline note_message(rank, timestep) { is_spoilt[rank] = true; last_message[rank] = timestep }

inline go_back() {
  for (r : base .. begun) { has_gone_back = has_gone_back || has_message[r] }
  assert(has_gone_back)
}

inline return_from_step(rank) {
  step[rank]++; has_done[rank] = false; has_called[rank] = false;
  if
  :: saves[step[rank]] ->
     is_spoilt[rank] = last_message[rank] >= step[rank] && !planted(base_forgets_an_early_delivery) ||
                       last_message[rank] && planted(message_spoils_until_the_restore);
     count[rank] = count[rank] - (planted(counts_outlast_the_base) -> 0 : count_in_call[rank])
  :: else
  fi
}

#define WORKS(rank) (!has_gone_back && !has_done[rank] && step[rank] > 0)
#define USES_MESSAGE(rank) (has_message[step[rank]] && (rank) < 2)
#define HAS_CALLED(rank) (has_called[rank] && step[rank] == begun)

proctype holder(byte self) {
end:
  do
  :: d_step { WORKS(self) && !USES_MESSAGE(self) -> has_done[self] = true }
  :: d_step { WORKS(self) && USES_MESSAGE(self) && newcomer == self -> go_back() }
  // A newcomer that polls a request may have freed the world before it sends.
  :: d_step { WORKS(self) && self == 0 && newcomer == 0 && step[0] == begun -> newcomer = 255 }
  :: d_step { WORKS(self) && USES_MESSAGE(self) && self == 0 && newcomer != 0 && !is_on_its_way ->
              note_message(0, step[0]); count[0]++; is_on_its_way = true; has_done[0] = true;
              if :: newcomer != 255 -> go_back() :: else fi }
  :: d_step { WORKS(self) && USES_MESSAGE(self) && self == 1 && is_delivered ->
              note_message(1, step[1]); count[1]--; is_delivered = false; has_done[1] = true }
  :: d_step { !has_gone_back && has_done[self] && !has_called[self] && step[self] < STEPS ->
              if
              :: step[self] < begun -> step[self]++; has_done[self] = false
              :: else -> has_called[self] = true; count_in_call[self] = count[self]
              fi }
  :: d_step { !has_gone_back && has_called[self] && step[self] < begun -> return_from_step(self) }
  od
}

inline take_over(dead) {
  faults++;
  for (r : 0 .. 2) { if :: r != dead && step[r] < begun -> return_from_step(r) :: else fi }
  is_on_its_way = is_on_its_way && dead == 2; is_delivered = is_delivered && dead != 1;
  step[dead] = base; has_done[dead] = false; has_called[dead] = false; is_spoilt[dead] = false;
  count[dead] = 0; last_message[dead] = 0; newcomer = dead;
  if :: is_spoilt[0] || is_spoilt[1] -> go_back() :: else fi
}

#define MAY_DIE (!has_gone_back && newcomer == 255 && faults < FAULTS && begun > 0)
#define IS_DONE(rank) (step[rank] == STEPS && has_done[rank])

proctype nodes() {
end:
  do
  :: d_step { !has_gone_back && is_on_its_way ->
              is_on_its_way = false; is_delivered = true; deliveries[begun]++; assert(deliveries[begun] == 1);
              if :: !planted(delivery_spoils_nothing) -> note_message(1, begun) :: else fi }
  :: d_step { !has_gone_back && newcomer == 255 && ALL(HAS_CALLED) ->
              assert(count_in_call[0] + count_in_call[1] == 0);
              begun++; base = (saves[begun] -> begun : base) }
  :: d_step { !has_gone_back && newcomer != 255 && step[newcomer] == begun && has_done[newcomer] -> newcomer = 255 }
  :: d_step { MAY_DIE -> take_over(0) }
  :: d_step { MAY_DIE -> take_over(1) }
  :: d_step { MAY_DIE -> take_over(2) }
  od
}

init {
  byte i;
  atomic {
    for (i : 1 .. STEPS) {
      if :: has_message[i] = true :: skip fi;
      if :: saves[i] = true :: i > 1 fi
    }
    for (i : 0 .. 2) { has_done[i] = true; run holder(i) }
    run nodes()
  }
  timeout;
  assert(has_gone_back || ALL(IS_DONE))
}
