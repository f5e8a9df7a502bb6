// Tells a link that has gone silent from a neighbour that is asleep, after SWIM's indirect probe
// (Das, Gupta and Motivala, 2002).
//
// 1. A packet that stays unacknowledged for a whole tick earns a ping, which any healthy neighbour
//    answers. Most of the time it just had nothing to carry its acknowledgement.
// 2. From the next tick on, pings also go around the link. Their answers say how much has come over
//    the link.
// 3. Each answer that shows no progress has the driver dial the neighbour again. One TCP connection
//    can wait out retransmission timeouts for seconds on a path that works, and only a second
//    connection tells that from a cut. After the link timeout, the second takes the first's place.
// 4. The link is at fault once the neighbour has been answering for the link timeout and has
//    received nothing more, and the last few attempts to dial it got no answer.
//
// Behind a slow port a packet may wait long while others still cross. So a connection counts as
// stalled, and is replaced, only once two answers show that not a byte has come between them.
//
// If those answers come promptly, no port is in the way. Then the link is also at fault once a
// single packet has taken it the suspicion timeout.
//
// A neighbour that is paused or starved answers nothing, and one that answers has read its links
// first. So a slow host delays the verdict, and cannot make it wrong.
#pragma once

#include "membership/prober.hpp"
#include "membership/timers.hpp"

namespace gridcast::membership {

class SilenceTest {
 public:
  SilenceTest(Prober& prober, const Timers& timeouts) : prober_(prober), timeouts_(timeouts) {}

  // Times are on the node's awake clock.
  void on_tick(Time now);
  // Returns whether the link is now known to be at fault.
  bool on_pong_around(const Pong& pong, Time now);
  void on_reachable(Time now);
  void on_connected(Time now);
  // Whether a stalled connection may be being replaced, perhaps by both ends at once.
  bool stalled_lately(Time now) const {
    return reached_at_ && now < *reached_at_ + timeouts_.after_stall();
  }
  // When this end's own dial was answered, so that the wait is a stall of one connection. That is
  // how a real link's lost packets show, since TCP hides them. Returns whether the stall is new.
  bool note_stall();
  bool is_stalled() const { return is_still_stuck() && wait_->is_stall; }
  // For how long the oldest unacknowledged packet has been the oldest.
  Duration stuck_for(Time now) const { return is_still_stuck() ? now - wait_->since : Duration(); }

 private:
  struct Count {
    std::uint64_t bytes_over_link = 0;
    Time heard_at;
    bool is_amid_packet = false;
  };
  struct Wait {
    std::uint32_t session = 0;
    std::uint32_t acknowledged = 0;
    Time since;
    bool pinged = false;
    std::optional<Time> first_asked_around;
    std::optional<Time> blame_from;  // An answer to a ping that left after this is the proof.
    Time next_redial;
    int unanswered_redials = 0;
    Time unreachable_from = kNever;  // Nor is an answer to a ping that left before this.
    bool replaces_connection = false;
    bool is_stall = false;
    int prompt_answers = 0;  // To pings around, each counted once.
    Time last_answered;
    std::optional<Count> count;  // The first answer to give the latest count.
    bool is_still = false;       // Nothing at all has crossed between two answers.
  };

  bool is_still_stuck() const;
  void count(const Pong& pong, Time now);
  void redial(Time now);

  Prober& prober_;
  const Timers& timeouts_;
  std::optional<Wait> wait_;
  std::optional<Time> reached_at_;
  Time next_replacement_;
};

}  // namespace gridcast::membership
