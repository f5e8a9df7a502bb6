// Sends and receives between ranks: journal/decisions/messages.md. See src/engine/envelope.hpp.
//
// Rank 0 is on one node, and sends to ranks 1 and 2 on another, by way of a third that relays. Rank 2
// sends to rank 1 in shared memory. The two nodes share one stream of envelopes, whose packets may be
// lost and may overtake each other. A long message's body has a channel of its own. What goes the
// other way is not lost: stream.pml has the channel in full.
//
// Programs do anything at any time, and may stop at any moment. They make -DMESSAGES sends, up to 3,
// and as many receives, all as requests. -DCASE is a sum of what else happens. It checks that:
//
// 1. A receive takes a message once, whole, and only if it fits. It takes the sender's first that it
//    could match, and no earlier receive could have. One that lacks memory for it leaves it.
// 2. A receiver holds no bytes but those of short messages within their sender's credit.
// 3. No message crosses a change of members, and no buffer is touched after its outcome. The program
//    takes an outcome at any later time. No call succeeds in a life whose end its node has told of.
// 4. A save is refused if, and only if, a message crosses it. So is finish(), which counts alike.
// 5. `mismatch` is given only where no message can come.
// 6. No message shares a link with a plan that borrows it.
// 7. When nothing more can happen, nothing waits that could have ended. That holds for all but a late
//    rank's own messages, and whichever ranks have called a collective.

#define order 1     // Tags, wildcards and limits on size and memory.
#define losses 2    // Two lost packets or new maps.
#define late 4      // Rank 2 stops for good.
#define changes 8   // A change of members or a restore, which may replace rank 0.
#define saves 16
#define leaves 32
#define borrows 64  // A collective that borrows the relay's link.
#define IN(cases) (((CASE) & (cases)) != 0)

// -DBUG plants one of these. Beside each are the case and the messages that show it.
mtype = {
  envelopes_are_taken_as_they_come,          // losses 2
  envelope_is_taken_twice,                   // losses 2
  lost_envelope_is_not_asked_for,            // losses 1
  new_map_sends_nothing_again,               // losses 1
  receive_ends_before_the_body,              // losses 1
  receive_takes_the_latest_message,          // order 2
  message_takes_the_latest_receive,          // order 2
  short_message_passes_an_offer,             // order 2
  only_the_first_offer_is_sent,              // order 2
  too_long_a_message_is_written,             // order 1
  too_long_a_message_leaves_its_send_open,   // order 1
  receive_without_memory_drops_the_message,  // order 1
  short_message_needs_no_credit,             // late 2
  body_moves_before_the_match,               // late 1
  stream_waits_for_a_late_rank,              // late 2
  body_shares_the_stream,                    // late 2
  earlier_life_is_received,                  // changes 1
  later_life_is_received,                    // changes 1
  later_life_is_dropped,                     // changes 1
  rank_goes_on_before_the_outcome,           // changes 1
  change_leaves_receives_open,               // changes 1
  outcome_outlives_its_life,                 // changes 1
  send_begins_before_the_notices,            // changes 1
  outcome_is_given_before_the_notices,       // changes 1
  body_outlives_its_receive,                 // changes 1
  dropped_message_keeps_its_credit,          // changes 1
  newcomer_inherits_the_stream,              // changes 2
  counts_outlive_a_change,                   // changes+saves 1
  save_only_counts,                          // saves 2
  save_does_not_count,                       // saves 1
  match_counts_as_received,                  // saves 1
  leaving_passes_the_last_message,           // leaves 1
  leaving_passes_the_change,                 // leaves+changes 1
  one_leaver_fails_a_wildcard,               // leaves 1
  receive_waits_for_a_leaver,                // leaves 1
  early_watch_is_forgotten,                  // leaves 1
  watch_is_not_renewed_after_a_change,       // leaves+changes 2
  send_waits_for_a_leaver,                   // leaves 1
  router_passes_only_the_collective,         // borrows 1
  message_does_not_share_the_grid_first,     // borrows 1
  links_are_lent_before_all_have_called,     // borrows 1
  message_ignores_the_lease,                 // borrows 1
  borrower_does_not_wait_for_empty_links,    // borrows 1
  collective_stops_the_matching,             // borrows 1
  no_bug
};
#ifndef BUG
#define BUG no_bug
#endif
#define planted(bug) (BUG == bug)

#define RANKS 3
#define ANY 3
#define NONE 255
#define CREDIT 1
#define LAST 252  // An envelope that says: rank 0 has left, and that was all. It adds its life.
#if IN(leaves) && IN(changes)
#define POSITIONS (MESSAGES + 2)
#else
#define POSITIONS (MESSAGES + 1)
#endif
#define ALL(test) (test(0) && test(1) && test(2))
#define has(set, i) (((set) >> (i)) & 1)
#define each(i) for (i : 0 .. MESSAGES - 1)
#define PAIR(from, to) ((from) + (to) - 1)

// A packet is with the RELAY, on its LINK, or there as a HEADER alone. A body then has ARRIVED.
#define RELAY 1
#define LINK 2
#define HEADER 3
#define ARRIVED 4
// A receive is OPEN, MATCHED with a body still to come, or over.
#define OPEN 1
#define MATCHED 2
#define OVER 3

typedef Message {
  byte from, to, tag, life;
  bool is_long, is_offer, follows_save;
  bool is_open;      // Its send.
  byte arrival;      // In the receiver's ring, from 1.
  bool is_kept;      // The receiver has read it from there, and no receive has matched.
  bool is_gone;      // Matched or dropped.
  byte body;
  bool is_of_dead;   // Its credit goes back to nobody.
  byte true_life;    // Only the checks read these three.
  bool came_before_save, was_matched
};
typedef Receive {
  byte by, from, tag, state, takes;
  bool is_small, lacks_memory;
  bool is_untold     // It is over and has its message, but the program has not asked.
};

Message sent[MESSAGES];  // Both are in the order in which they began.
Receive posted[MESSAGES];
byte sends, receives;
byte credit[3] = CREDIT;  // By pair.
byte arrivals[RANKS], read[RANKS];

byte stream[POSITIONS], packet[POSITIONS];
byte written, taken, ahead;  // The last is a set of positions.

byte life;                    // Of the communicator, on the nodes.
byte heard[RANKS], had[RANKS];  // The life of which a rank has heard, and whose outcome it has had.
bool has_notice[RANKS];         // Of the change. It waits until the rank is next in the library.
short balance[RANKS];         // Sent less received.
bool has_saved[RANKS], heard_later_save[RANKS], refuses_save, is_save_over;
short balance_at_save;
bool has_left[RANKS], is_watched, said_last;  // The last two are of rank 0, in this life.
byte asked_in[RANKS], got_last;               // Sets of lives.
bool is_late, has_stopped;
byte faults;

#define LENT 1
#define GO 2
#define DONE 3
bool is_shared = !IN(borrows), has_called[RANKS];
byte lease;

hidden byte m, q, i, p, best, count;

#define FITS(q, m) (posted[q].by == sent[m].to && \
  (posted[q].from == ANY || posted[q].from == sent[m].from) && \
  (posted[q].tag == ANY || posted[q].tag == sent[m].tag))
#define IS_DUE(m) (m < sends && !sent[m].is_gone && sent[m].true_life == life)
#define IS_AWAKE(rank) (!has_left[rank] && !(rank == 2 && is_late))
#define MATCHES(rank) (IS_AWAKE(rank) && \
  !(has_called[rank] && lease != DONE && planted(collective_stops_the_matching)))
#define MAY_CALL(rank) (!has_stopped && IS_AWAKE(rank) && !(has_called[rank] && lease != DONE))
#define MAY_POST(rank) \
  (MAY_CALL(rank) && (heard[rank] == had[rank] || planted(rank_goes_on_before_the_outcome)))

inline let_go(message) {
  sent[message].is_gone = true; sent[message].is_kept = false;
  if
  :: !sent[message].is_offer && !sent[message].is_of_dead ->
     credit[PAIR(sent[message].from, sent[message].to)]++
  :: else
  fi
}

inline drop(message) {
  if
  :: planted(dropped_message_keeps_its_credit) -> sent[message].is_gone = true; sent[message].is_kept = false
  :: else -> let_go(message)
  fi
}

inline count_as_received(message) {
  balance[sent[message].to]--;
  heard_later_save[sent[message].to] = heard_later_save[sent[message].to] || sent[message].follows_save
}

inline end_receive(receive, message) {
  posted[receive].state = OVER;
  posted[receive].is_untold = IN(changes | saves)  // Nothing else depends on when it is told.
}

inline tell_program(receive) {
  m = posted[receive].takes;
  assert(sent[m].true_life == heard[sent[m].to] && !has_notice[sent[m].to]);
  posted[receive].is_untold = false;
  sent[m].came_before_save = !has_saved[sent[m].to];
  if :: !planted(match_counts_as_received) -> count_as_received(m) :: else fi
}

#define HAS_NO_MEMORY(q, m) (posted[q].lacks_memory && sent[m].is_offer)
inline refuse_for_memory(receive, message) {
  posted[receive].state = OVER;
  if
  :: planted(receive_without_memory_drops_the_message) -> let_go(message); sent[message].is_open = false
  :: else
  fi
}

inline match(receive, message) {
  assert(!sent[message].is_gone && sent[message].true_life == had[sent[message].to]);
  each(i) {
    assert(!(i < message && sent[i].from == sent[message].from && FITS(receive, i) && !sent[i].is_gone &&
             sent[i].true_life == sent[message].true_life));
    assert(!(i < receive && posted[i].state == OPEN && FITS(i, message)))
  }
  let_go(message);
  posted[receive].takes = message; sent[message].was_matched = true;
  if :: planted(match_counts_as_received) -> count_as_received(message) :: else fi;
  if
  :: sent[message].is_long && posted[receive].is_small && !planted(too_long_a_message_is_written) ->
     end_receive(receive, message);
     sent[message].is_open = sent[message].is_open && planted(too_long_a_message_leaves_its_send_open)
  :: else ->
     if
     :: sent[message].is_offer && !planted(receive_ends_before_the_body) -> posted[receive].state = MATCHED
     :: else -> assert(!sent[message].is_offer); end_receive(receive, message)
     fi
  fi
}

#define IS_OF_LIFE(m, rank) (sent[m].life == heard[rank] || \
  sent[m].life < heard[rank] && planted(earlier_life_is_received) || \
  sent[m].life > heard[rank] && planted(later_life_is_received))

inline read_ring(rank) {
  read[rank]++;
  each(i) { m = (i < sends && sent[i].to == rank && sent[i].arrival == read[rank] -> i : m) }
  best = NONE;
  each(q) {
    if
    :: posted[q].state == OPEN && FITS(q, m) && IS_OF_LIFE(m, rank) &&
       (best == NONE || planted(message_takes_the_latest_receive)) ->
       if :: HAS_NO_MEMORY(q, m) -> refuse_for_memory(q, m) :: else -> best = q fi
    :: else
    fi
  }
  if
  :: best != NONE -> match(best, m)
  :: else ->
     if
     :: !IS_OF_LIFE(m, rank) && (sent[m].life < heard[rank] || planted(later_life_is_dropped)) ->
        assert(sent[m].true_life < life); drop(m)
     :: else -> sent[m].is_kept = !sent[m].is_gone
     fi
  fi
}

#define COMES_FIRST(m, other) \
  (planted(receive_takes_the_latest_message) -> sent[m].arrival > sent[other].arrival : \
   (planted(short_message_passes_an_offer) && sent[m].is_offer != sent[other].is_offer -> \
    sent[other].is_offer : sent[m].arrival < sent[other].arrival))

inline post_receive() {
  q = receives; receives++; posted[q].state = OPEN;
  best = NONE;
  each(m) {
    if
    :: sent[m].is_kept && FITS(q, m) && IS_OF_LIFE(m, posted[q].by) &&
       (best == NONE || COMES_FIRST(m, best)) -> best = m
    :: else
    fi
  }
  if
  :: best != NONE -> if :: HAS_NO_MEMORY(q, best) -> refuse_for_memory(q, best) :: else -> match(q, best) fi
  :: else
  fi
}

inline arrive(message) {
  assert(!sent[message].arrival);
  arrivals[sent[message].to]++; sent[message].arrival = arrivals[sent[message].to];
  count = 0;
  each(i) {
    count = count + (sent[i].arrival && !sent[i].is_gone && !sent[i].is_offer && !sent[i].is_of_dead &&
                     sent[i].from == sent[message].from && sent[i].to == sent[message].to)
  }
  assert(count <= CREDIT)
}

inline append(envelope) { stream[written] = envelope; packet[written] = RELAY; written++ }

inline post_envelope(message) {
  if :: sent[message].from == 0 -> append(message) :: else -> arrive(message) fi
}

// A short message within its credit goes whole, and its send is over. Of any other, only an offer goes.
inline post_send() {
  m = sends; sends++;
  assert(!has_notice[sent[m].from]);
  p = PAIR(sent[m].from, sent[m].to);
  sent[m].life = heard[sent[m].from]; sent[m].true_life = had[sent[m].from];
  sent[m].follows_save = has_saved[sent[m].from];
  balance[sent[m].from]++;
  sent[m].is_offer = sent[m].is_long || credit[p] == 0 && !planted(short_message_needs_no_credit);
  sent[m].is_open = sent[m].is_offer;
  credit[p] = credit[p] - !sent[m].is_offer;
  if
  :: planted(only_the_first_offer_is_sent) && m > 0 && sent[m - 1].is_open && sent[m - 1].from == sent[m].from
  :: else -> post_envelope(m)
  fi
}

// It drops every packet. The reader says where it stands, and the writer goes on from there.
inline new_map() {
  for (p : 0 .. POSITIONS - 1) {
    packet[p] = (p >= taken && p < written && !planted(new_map_sends_nothing_again) -> RELAY : 0)
  }
  each(m) { sent[m].body = (sent[m].body == LINK -> RELAY : sent[m].body) }
  lease = (lease == DONE -> DONE : 0)
}

inline take_envelope(position) {
  if
  :: stream[position] >= LAST -> got_last = got_last | 1 << (stream[position] - LAST)
  :: else -> m = stream[position]; arrive(m)
  fi
}

#define IS_FREE (is_shared || planted(message_does_not_share_the_grid_first) || \
  planted(router_passes_only_the_collective) && (!has_called[0] && !lease || lease == DONE))
#define MAY_LEAVE_PORT \
  (IS_FREE && (lease == 0 || lease == DONE || !is_shared || planted(message_ignores_the_lease)))
#define MAY_FAIL (IN(losses) && faults < 2 && !has_stopped)
#define WAITS_FOR_RANK(m) (planted(body_shares_the_stream) && sent[m].body == ARRIVED || \
  planted(stream_waits_for_a_late_rank) && read[2] < arrivals[2])

// One for each position in the stream.
proctype envelope(byte self) {
end:
  do
  :: d_step { packet[self] == RELAY && MAY_LEAVE_PORT -> assert(lease != GO); packet[self] = LINK }
  :: d_step { packet[self] == LINK && MAY_FAIL -> faults++; packet[self] = HEADER }
  :: d_step { packet[self] == HEADER ->
              packet[self] = (planted(lost_envelope_is_not_asked_for) -> 0 : RELAY) }
  :: d_step { packet[self] == LINK ->
              packet[self] = 0;
              if
              :: self >= taken || planted(envelope_is_taken_twice) -> ahead = ahead | 1 << self
              :: else
              fi }
  :: d_step { has(ahead, self) && (self <= taken || planted(envelopes_are_taken_as_they_come)) &&
              !WAITS_FOR_RANK(0) ->
              ahead = ahead ^ 1 << self; taken++; take_envelope(self); skip }
  od
}

// A rank knows that another has left only once it has read all that came before that word.
// The word bears the leaver's life, as a message does.
#define COUNTS(leaver, q) (heard[leaver] <= heard[posted[q].by] || planted(leaving_passes_the_change))
#define FIRST_HAS_LEFT(q) (has(got_last, heard[posted[q].by]) && !planted(receive_waits_for_a_leaver))
#define HAS_NO_SENDER(q) (read[posted[q].by] == arrivals[posted[q].by] && FIRST_HAS_LEFT(q) && \
  (posted[q].from == 0 || has_left[2] && COUNTS(2, q) || planted(one_leaver_fails_a_wildcard)))
#define WANTS_BODY(q, m) (posted[q].takes == m && (posted[q].state == MATCHED || \
  posted[q].state == OVER && planted(body_outlives_its_receive)))

// One for each message and each receive.
proctype request(byte self) {
end:
  do
  :: d_step { posted[self].state == MATCHED && sent[posted[self].takes].is_open &&
              !sent[posted[self].takes].body && MATCHES(sent[posted[self].takes].from) ->
              sent[posted[self].takes].body = (sent[posted[self].takes].from == 0 -> RELAY : ARRIVED) }
  :: d_step { planted(body_moves_before_the_match) && sent[self].is_open && !sent[self].body ->
              sent[self].body = RELAY }
  :: d_step { sent[self].body == RELAY && sent[self].is_open && MAY_LEAVE_PORT ->
              assert(lease != GO && sent[self].is_gone); sent[self].body = LINK }
  :: d_step { sent[self].body == LINK && MAY_FAIL -> faults++; sent[self].body = RELAY }
  :: d_step { sent[self].body == LINK -> sent[self].body = ARRIVED }
  :: d_step { WANTS_BODY(self, posted[self].takes) && sent[posted[self].takes].body == ARRIVED &&
              MATCHES(posted[self].by) ->
              m = posted[self].takes;
              assert(posted[self].state == MATCHED && !(sent[m].is_long && posted[self].is_small));
              sent[m].body = 0; sent[m].is_open = false; end_receive(self, m) }

  :: d_step { posted[self].is_untold && MAY_CALL(posted[self].by) &&
              (!has_notice[posted[self].by] || planted(outcome_is_given_before_the_notices)) ->
              tell_program(self); skip }

  // A receive that waits asks to hear of rank 0's leaving, once in a life.
  :: d_step { IN(leaves) && posted[self].state == OPEN && MATCHES(posted[self].by) &&
              !has(asked_in[posted[self].by], heard[posted[self].by]) ->
              p = posted[self].by;
              asked_in[p] = asked_in[p] | (planted(watch_is_not_renewed_after_a_change) -> 3 : 1 << heard[p]);
              is_watched = is_watched || heard[p] == life && (has_left[0] || !planted(early_watch_is_forgotten)) }
  // An offer asks the same of its receiver, and the answer makes its send give `mismatch`.
  :: d_step { sent[self].is_open && sent[self].arrival && has_left[sent[self].to] &&
              !planted(send_waits_for_a_leaver) -> sent[self].is_open = false }
  :: d_step { posted[self].state == OPEN && MATCHES(posted[self].by) && HAS_NO_SENDER(self) ->
              each(m) { assert(!(IS_DUE(m) && FITS(self, m))) }
              assert(has_left[0] && (posted[self].from == 0 || has_left[2]));
              posted[self].state = OVER }
  od
}

inline hear_of_change(rank) {
  heard[rank] = life; has_notice[rank] = false;
  each(m) {
    posted[m].is_untold = posted[m].is_untold && (posted[m].by != rank || planted(outcome_outlives_its_life));
    sent[m].is_open = sent[m].is_open && sent[m].from != rank;
    if :: sent[m].is_kept && sent[m].to == rank && !IS_OF_LIFE(m, rank) -> drop(m) :: else fi;
    if
    :: posted[m].state && posted[m].by == rank && !planted(change_leaves_receives_open) ->
       posted[m].state = OVER
    :: else
    fi
  }
}

inline have_outcome(rank) {
  had[rank] = heard[rank]; has_saved[rank] = false; heard_later_save[rank] = false;
  balance[rank] = (planted(counts_outlive_a_change) -> balance[rank] : 0)
}

#define IS_BUSY(rank, i) \
  (i < MESSAGES && (sent[i % MESSAGES].is_open && sent[i % MESSAGES].from == rank || \
   posted[i % MESSAGES].by == rank && posted[i % MESSAGES].state % OVER != 0))

proctype program(byte self) {
end:
  do
  :: atomic {
       MAY_POST(self) && self != 1 && sends < MESSAGES && (self == 0 || !IN(losses | late)) &&
       (!has_notice[self] || planted(send_begins_before_the_notices));
       sent[sends].from = self; sent[sends].to = 1;
       if :: self == 0 && IN(late | leaves) -> sent[sends].to = 2 :: skip fi;
       if :: IN(order) && sends > 0 -> sent[sends].tag = 1 :: skip fi;
       if :: sent[sends].is_long = true :: skip fi;
       d_step { post_send(); skip }
     }
  :: atomic {
       MAY_POST(self) && receives < MESSAGES && (self == 1 || self == 2 && IN(late));
       posted[receives].by = self;
       if
       :: posted[receives].from = ANY
       :: IN(order | leaves) -> posted[receives].from = 0
       fi;
       if
       :: posted[receives].tag = ANY
       :: IN(order) -> posted[receives].tag = 1
       :: IN(order) && receives == 0 -> posted[receives].tag = ANY; posted[receives].is_small = true
       :: IN(order) && receives == 0 -> posted[receives].tag = ANY; posted[receives].lacks_memory = true
       fi;
       d_step { post_receive(); skip }
     }
  :: d_step { MATCHES(self) && read[self] < arrivals[self] -> read_ring(self); skip }

  :: d_step { IS_AWAKE(self) && heard[self] < life && !has_notice[self] -> has_notice[self] = true }
  :: d_step { IS_AWAKE(self) && has_notice[self] -> hear_of_change(self); skip }
  :: d_step { MAY_CALL(self) && had[self] < heard[self] -> have_outcome(self) }
  // As a request, so the rank goes on.
  :: d_step { IN(saves) && MAY_CALL(self) && had[self] == life && !has_saved[self] ->
              has_saved[self] = true; balance_at_save = balance_at_save + balance[self];
              refuses_save = refuses_save || heard_later_save[self] && !planted(save_only_counts) }
  :: d_step { IN(leaves) && MAY_CALL(self) && self != 1 &&
              !IS_BUSY(self, 0) && !IS_BUSY(self, 1) && !IS_BUSY(self, 2) -> has_left[self] = true }
  :: d_step { IN(late) && MAY_CALL(self) && self == 2 -> is_late = true }
  :: d_step { IN(borrows) && MAY_CALL(self) && !has_called[self] -> has_called[self] = true }
  od
}

inline change_members() {
  life++; balance_at_save = 0; refuses_save = false; is_save_over = false;
  is_watched = false; said_last = false;
  new_map()
}

// The newcomer has no stream, and all its credit.
inline replace_first_node() {
  each(m) {
    if
    :: m < sends && sent[m].from == 0 ->
       sent[m].is_of_dead = true; sent[m].is_open = false;
       sent[m].body = (sent[m].body == ARRIVED -> ARRIVED : 0)
    :: else
    fi
  }
  for (p : 0 .. POSITIONS - 1) { packet[p] = 0 }
  written = 0; ahead = 0; taken = (planted(newcomer_inherits_the_stream) -> taken : 0);
  credit[PAIR(0, 1)] = CREDIT; credit[PAIR(0, 2)] = CREDIT; heard[0] = life; have_outcome(0)
}

#define IS_OFF_LINK(i) (packet[(i) % POSITIONS] != LINK && sent[(i) % MESSAGES].body != LINK)
#define LINK_IS_EMPTY (ALL(IS_OFF_LINK) && IS_OFF_LINK(3))
#define HAS_SAVED(rank) (has_saved[rank] && had[rank] == life)
#define HAS_CALLED(rank) has_called[rank]

proctype nodes() {
end:
  do
  :: d_step { MAY_FAIL -> faults++; new_map(); skip }
  :: d_step { IN(changes) && life == 0 && !has_stopped -> change_members(); skip }
  :: d_step { IN(changes) && life == 0 && !has_stopped && !has_left[0] ->
              change_members(); replace_first_node() }
  :: d_step { !is_save_over && ALL(HAS_SAVED) ->
              count = 0;
              each(m) {
                count = count + (m < sends && sent[m].true_life == life &&
                                 sent[m].follows_save == sent[m].came_before_save)
              }
              assert((count > 0) == (refuses_save || balance_at_save != 0 && !planted(save_does_not_count)));
              is_save_over = true }
  // The answer follows the leaver's messages.
  :: d_step { has_left[0] && is_watched && !said_last ->
              said_last = true;
              if
              :: planted(leaving_passes_the_last_message) -> got_last = got_last | 1 << life
              :: else -> append(LAST + life)
              fi }

  // The first message that would cross a link asks for a decision.
  :: d_step { !is_shared && written > 0 && !planted(router_passes_only_the_collective) &&
              !planted(message_does_not_share_the_grid_first) -> is_shared = true; new_map(); skip }
  :: d_step { !is_shared && lease == 0 && has_called[0] &&
              (LINK_IS_EMPTY || !planted(router_passes_only_the_collective)) ->
              assert(LINK_IS_EMPTY); lease = GO }
  :: d_step { is_shared && lease == 0 &&
              (ALL(HAS_CALLED) || has_called[0] && planted(links_are_lent_before_all_have_called)) ->
              lease = LENT }
  :: d_step { lease == LENT && (LINK_IS_EMPTY || planted(borrower_does_not_wait_for_empty_links)) ->
              assert(LINK_IS_EMPTY); lease = GO }
  :: d_step { lease == GO && ALL(HAS_CALLED) -> lease = DONE }
  od
}

init {
  byte n;
  atomic {
    for (n : 0 .. RANKS - 1) { run program(n) }
    for (n : 0 .. POSITIONS - 1) { run envelope(n) }
    each(n) { run request(n) }
    run nodes()
  }
  has_stopped = true;  // At any moment: programs and faults have done all that they will.
  timeout;
  d_step {
    assert(lease == DONE || !ALL(HAS_CALLED));
    for (p : 0 .. 2) {
      count = credit[p];
      each(m) {
        count = count + (m < sends && PAIR(sent[m].from, sent[m].to) == p && !sent[m].is_offer &&
                         !sent[m].is_gone && !sent[m].is_of_dead)
      }
      assert(count == CREDIT)
    }
    each(q) {
      if
      :: posted[q].state % OVER != 0 && IS_AWAKE(posted[q].by) ->
         assert(posted[q].state == OPEN && had[posted[q].by] == life);
         assert(!(has_left[0] && (posted[q].from == 0 || has_left[2])));
         each(m) { assert(!(IS_DUE(m) && FITS(q, m))) }
      :: else
      fi
    }
    each(m) {
      assert(!sent[m].is_open || IS_DUE(m) && !has_left[sent[m].to] || sent[m].to == 2 && is_late);
      assert(!sent[m].is_gone || sent[m].was_matched || sent[m].true_life < life)
    }
    skip
  }
}
