// Measures a real link, whose queue is out of sight, by the job's own data.
//
// 1. While data stays unacknowledged, a ping goes around the link at every tick. If its answer
//    shows that packets from before the previous ping have still not come, then the link had work
//    all the time between the two, and what it delivered meanwhile is its rate. A starved neighbour
//    never gives that answer, since it reads the link first.
// 2. The limit may still be the port at either end, which the link shares with three others. So
//    once the link has lost enough time, a train of padding goes around it. If both ports then move
//    more than before, and the link does not, the link is slow.
// 3. The train may instead hold up the job's other data on its way, so that the ports move no more.
//    But full ports would make the train and the link share their rate. So the link is also slow if
//    the train was far faster, and took nothing from it.
// 4. A port that even the train leaves far under its rate may itself be slow. Its traffic then
//    rises and falls with the job's, and TCP may starve one of its links, so steps 2 and 3 prove
//    nothing. There only the intervals count in which the ping around waited in no queue. The link
//    is slow if it had work in those, while both ports moved far less than they then did with the
//    train. A link that had no such intervals must be found slow twice. If the link gave its rate
//    up to the train, the two share a limit, and any port that is short of its rate may be that.
// 5. A port may have been slow, and have healed as the train set out. So the link must be seen to
//    be slow once more afterwards.
//
// Nothing is sent over the link itself. A train starts short, and is followed by a longer one only
// if it was quick. So the test costs little however slow the link or the way around may be.
#pragma once

#include "membership/port_watch.hpp"
#include "membership/prober.hpp"

namespace gridcast::membership {

class BacklogTest {
 public:
  BacklogTest(Prober& prober, PortWatch& port) : prober_(prober), port_(port) {}

  // Times are on the node's awake clock.
  void on_tick(Time now);
  std::optional<Evidence> on_pong(const Pong& pong, Share expected, Time now);
  void cancel() { backlog_ = {}; }

 private:
  // The bytes that moved between two answers, or over several such intervals.
  struct Traffic {
    double seconds = 0;
    double link = 0;
    double out = 0;      // Of this node's port.
    double in = 0;       // To the neighbour's.
    int deliveries = 0;  // Intervals in which data came. A stall has none.

    static Traffic between(const Pong& before, const Pong& after);
    void add(const Traffic& more);
  };
  struct Train {
    Ping ping;  // As of when it set out.
    double bytes = 0;
    double backlog_bytes = 0;  // On the link, then.
  };
  // All that is known of the present backlog.
  struct Backlog {
    std::optional<Pong> last;
    Shortfall shortfall;
    Traffic traffic;
    Traffic unqueued;    // In the intervals whose ping was answered promptly.
    int dry_spells = 0;  // Intervals in a row in which the link ran out of work.
    Duration slowest_answer{};
    std::optional<Train> train;
    std::size_t way = 0;  // The way around that trains take.
  };

  bool is_port_full(double rate, Share port) const;
  void add(const Traffic& traffic, bool was_prompt, Share expected, Time now);
  void send_train(double bytes, Time now);
  void on_train_answered(const Pong& pong, Time now);

  Prober& prober_;
  PortWatch& port_;
  Ping last_tick_;
  Backlog backlog_;
  // After trains that found no fault, no more are sent for a while, unless the rate falls by half.
  Time rests_until_;
  double excused_rate_ = 0;
  Time suspected_until_;
  Evidence finding_;  // The last train's. It holds if the link is soon seen to be slow again.
  Time finding_lapses_;
};

}  // namespace gridcast::membership
