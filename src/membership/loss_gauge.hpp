// Measures what resets, damaged packets and stalled connections leave of a link's rate.
//
// Lost packets are counted and never timed, because on a starved host everything takes longer, and
// the link would be blamed for that. Only a stall is timed, since the far kernel has vouched for
// it.
#pragma once

#include "membership/evidence.hpp"
#include "membership/prober.hpp"

namespace gridcast::membership {

enum class Loss : std::uint8_t {
  packets,      // A reset, a damaged packet or a gap in the numbers.
  stall,        // One connection waits for a retransmission timeout.
  replacement,  // A stalled connection gives way to a new one.
};

class LossGauge {
 public:
  LossGauge(Prober& prober, const Timers& timeouts) : prober_(prober), timeouts_(timeouts) {}

  // While the link has work. Times are on the node's awake clock.
  void on_tick(bool is_stalled);
  // Three losses or six stalls within Timers::kMemory make a link lossy, at the step below its
  // full share. It goes lower only by what many more of them show.
  std::optional<Evidence> on_loss(Loss loss, Share expected, Time now);
  void forget() { recent_.clear(); }

 private:
  // Since losses began to come close together, with less weight for what is older.
  struct History {
    double losses = 0;     // That found data on the link, and stalls.
    double delivered = 0;  // Packets, in both directions, since a loss in either holds up both.
    double stalled_ticks = 0;
    double other_ticks = 0;
    Duration cost{};  // Of stalls and of sending data again, since the share was last lowered.
  };

  void count_loss();
  double share() const;

  Prober& prober_;
  const Timers& timeouts_;
  std::vector<std::pair<Time, Loss>> recent_;
  History history_;
  std::uint32_t delivered_ = 0;  // By the link's session, as of the last loss.
};

}  // namespace gridcast::membership
