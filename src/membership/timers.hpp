// The waits that the protocols derive from a job's timeouts.
#pragma once

#include <algorithm>

#include "grid/timeouts.hpp"

namespace gridcast::membership {

struct Timers : Timeouts {
  // The longest that a healed link or a restarted node waits for an open collective to end.
  Duration return_wait() const { return std::min<Duration>(std::chrono::seconds(5), start / 4); }
  // The nodes of a machine that is coming back wait so long for each next one to start, and at most
  // so long for all of them.
  Duration wait_for_next_node() const { return 2 * return_wait(); }
  Duration wait_for_machine() const { return start / 4; }
  // Before the first map, all links that change within this time share one survey. It is a few
  // times the CPU time that a survey takes.
  Duration between_first_surveys(const Shape& shape) const {
    return std::min<Duration>({std::chrono::milliseconds(shape.size()), suspicion, start / 8});
  }
  // A recovery waits so long for members that are heard only by way of a node that keeps dying.
  Duration wait_for_stranded() const { return 5 * suspicion; }

  // The rest are the timers of link health (see link_watch.hpp).

  // How often links are looked at while any packet is unacknowledged.
  Duration tick() const { return link / 6; }
  // Hellos that are so far apart have waited in a queue.
  Duration late_hello() const { return 3 * heartbeat; }
  // A node that has heard no neighbour for so long has been cut off, and was not just kept waiting.
  Duration outage() const { return std::max(suspicion / 3, late_hello()); }
  // A ping whose answer takes longer has waited in a queue.
  Duration late_answer() const { return 3 * tick() / 2; }
  // A new connection loses what the old one held. Were that repeated, a link so slow that it seems
  // stalled would never deliver a long packet. Meanwhile, only stalled_stream() applies.
  Duration between_replacements() const { return std::max(kMemory, suspicion + 10 * heartbeat); }
  // A stall's effects last so long: a reset is taken to be the replacement of its connection, and
  // word of a backlog may itself have been held up.
  Duration after_stall() const { return 4 * link; }
  // A stream that has stood still for so long is replaced, whether or not there is a way round.
  Duration stalled_stream() const { return std::min(after_stall(), outage()); }
  // A link falls once it has lost every long packet for so long.
  Duration lost_data() const { return std::max(2 * kMemory, 3 * suspicion); }

  // A ping around a link that takes longer has waited at a port.
  static constexpr Duration kPromptAnswer = std::chrono::milliseconds(40);
  // A link's share is lowered only once its slowness has cost about as much as a new map does.
  static constexpr Duration kWorthAMap = std::chrono::milliseconds(250);
  // Losses and stalls count together if they fall within this. A link must do without them for as
  // long to be retested, and a test that found nothing is not repeated sooner.
  static constexpr Duration kMemory = std::chrono::seconds(5);
  // A train round a link holds as many bytes as the ports move in this time.
  static constexpr Duration kTrain = std::chrono::milliseconds(100);
  // A link must carry more than its share for this long to get its full share back.
  static constexpr Duration kRetest = std::chrono::milliseconds(600);
  // A Penalty grows fourfold with each relapse, from the first back-off to the longest, and halves
  // with each half-life between two.
  static constexpr Duration kFirstBackOff = std::chrono::seconds(2);
  static constexpr Duration kLongestBackOff = std::chrono::seconds(64);
  static constexpr Duration kHalfLife = std::chrono::minutes(1);
};

}  // namespace gridcast::membership
