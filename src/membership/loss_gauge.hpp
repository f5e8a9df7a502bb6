// Measures what resets, damaged packets and stalled connections leave of a link's rate.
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
  LossGauge(Prober& prober, const Timeouts& timeouts) : prober_(prober), timeouts_(timeouts) {}

  // While the link has work. Times are on the node's awake clock.
  void on_tick(bool is_delivering) { (is_delivering ? working_ : out_) += timeouts_.tick(); }
  // Three losses or six stalls within Timeouts::kMemory make a link lossy, at the step below its
  // full share. It goes lower only by what they are then measured to cost.
  std::optional<Evidence> on_loss(Loss loss, Share expected, Time now);
  void forget() { recent_.clear(); }

 private:
  // What the link did from one loss to the next, or over many such spans.
  struct Sample {
    double sent_bytes = 0;
    double lost_bytes = 0;
    double working_seconds = 0;
    double seconds = 0;

    double share() const;
    void add(const Sample& newer);
  };

  Prober& prober_;
  const Timeouts& timeouts_;
  std::vector<std::pair<Time, Loss>> recent_;
  Shortfall shortfall_;
  Sample history_;
  // These are since the last sample.
  Duration working_{};
  Duration out_{};
  std::uint64_t lost_bytes_ = 0;
  std::uint64_t sent_before_ = 0;
};

}  // namespace gridcast::membership
