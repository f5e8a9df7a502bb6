// Keeps the queue of a real port short, with emulation off.
//
// Sockets take a node's whole windows at once. Those bytes then wait in one first-in, first-out
// queue at the network card, where credits and urgent data wait behind them, and where a shallow
// queue drops some. So the port takes a packet only while it has less than its Lead of work, and
// the rest stays with the engine, which knows what to send first.
//
// The port's work is the lesser of two estimates:
//
// - By the clock, as if the port ran at the `bandwidth` setting, or at what ports have been seen to
//   carry if that is far from it. So a node never sends slower than that, whatever happens to one
//   link or to its acknowledgements.
// - By the bytes that the transport has not had acknowledged. So a port that is faster than the
//   setting is not held back to it.
#pragma once

#include <optional>

#include "fabric/lead.hpp"

namespace gridcast::fabric {

class Pacer {
 public:
  // It keeps up with a port that is so many times faster than its rate.
  static constexpr int kHighestSpeedFactor = 32;
  // So much keeps a side stream's threads at work, and is no queue.
  static constexpr std::size_t kBytesOfStream = 256 << 10;

  // For the port that all four links share, or for one `link`'s own.
  explicit Pacer(LinkSpeed speed, std::optional<Direction> link = {})
      : speed_(speed), link_(link) {}

  const LinkSpeed& speed() const { return speed_; }
  void set_rate(double bytes_per_second) { speed_.bytes_per_second = bytes_per_second; }
  // `now` if the port takes a packet, and otherwise when to ask again.
  Time next_turn(Time now, const Wire& wire, Lead& lead);
  // In its place, for a packet that must wait whatever the port holds.
  Time put_off(Time now, Lead& lead);
  void sent(std::size_t bytes, Time now);

 private:
  void note_return(Time now, Lead& lead);
  Time turn_with(Duration lead, Time now, const Wire& wire);

  LinkSpeed speed_;
  std::optional<Direction> link_;
  Time free_at_;                  // When the port will have sent all that it has taken.
  Time ask_again_at_;             // After the last refusal.
  Time due_back_at_ = kNever;     // If it refused when it was last asked.
  Duration gained_{};             // On the clock since then, by acknowledgements.
  std::size_t packet_bytes_ = 0;  // Of the largest of the last few.
  int speed_factor_ = 1;          // How many times faster than the setting the port seems to be.
};

}  // namespace gridcast::fabric
