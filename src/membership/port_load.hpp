// Fills a node's real port with padding, to see how much it can carry.
//
//     ping, padding, ping  ---->  each neighbour, and back
//
// The time between a link's two answers is what its padding took. The length of the round trip is
// no part of that, and nor is any queue that stood before the padding. In each round, the links
// whose padding came back quickly get twice as much. That ends in one of two ways:
//
// - The port carries much of its rate both ways, or a link keeps up with kMostPadding. It has room.
// - Every link has held its padding up. A slow link or neighbour would do so only on one. One whose
//   port was full at its rate meanwhile proves nothing, and two others must then bear witness.
//
// So a port is never found full before it has been offered more than it carries.
#pragma once

#include "fabric/router.hpp"
#include "membership/intake_test.hpp"
#include "membership/prober.hpp"

namespace gridcast::membership {

class PortLoad {
 public:
  // On one link in one round. Its packets wait in memory, though without their bytes.
  static constexpr double kMostPadding = 128 << 20;

  explicit PortLoad(fabric::Router& router) : router_(router) {}

  // Times are on the node's awake clock. `rate` is the port's intake so far, in bytes a second.
  void begin(std::span<const Direction> links, double rate, Time now);
  IntakeTest::Load on_heartbeat(std::span<const Direction> links, const IntakeTest::Beat& beat,
                                double rate_out, double full_rate, Time now);
  // At each heartbeat between tests. A test may begin with acknowledgements held up.
  void watch(const IntakeTest::Beat& beat, double rate_out, double full_rate);
  void on_answer(Direction link, const Pong& pong, Time now);

 private:
  // One link's latest.
  struct Padding {
    double bytes = 0;
    bool is_enough = false;  // As much was held up in an earlier round.
    Time sent_at;
    Time began_at = kNever;  // When the ping before it was answered.
    Time ended_at = kNever;
    Pong first_answer;
    // In or out, whichever was more, while the latest padding to return was on its way.
    std::optional<double> neighbours_rate;

    bool is_out() const { return bytes > 0 && ended_at == kNever; }
    Duration patience() const;
    bool is_overdue(Time now) const;
    bool was_held_up(Time now) const;
  };

  struct Traffic {
    double in = 0;
    double out = 0;
    Duration time{};

    Traffic operator+(const Traffic& more) const {
      return {in + more.in, out + more.out, time + more.time};
    }
  };

  void send_round(std::span<const Direction> links, Time now);

  fabric::Router& router_;
  std::array<Padding, 4> padding_;
  Time round_began_at_;
  bool are_all_held_up_ = false;
  Time full_until_;  // The last finding is remembered so long.
  Traffic last_beat_;
  // That, and the beats before it in which a busy intake may have held acknowledgements up.
  Traffic behind_intake_;
  double most_in_ = 0;  // These two are rates, and a round trip may lie between them.
  double most_out_ = 0;
  Traffic round_;  // Since its padding began to come back.
};

}  // namespace gridcast::membership
