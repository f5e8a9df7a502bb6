#include "membership/speed_test.hpp"

#include <algorithm>
#include <utility>

namespace gridcast::membership {
namespace {

using namespace std::chrono_literals;

// A link is slow under this share of the rate around it. Above that, a detour may cost as much.
constexpr double kSlowShare = 0.6;
constexpr double kShareToReturn = 0.8;

// Enough packets that a link which damages one in 100 is all but sure to damage one of a train.
constexpr std::uint32_t kTrainPackets = 512;
constexpr std::uint32_t kQuarter = kTrainPackets / 4;
constexpr Duration kTrainLength = 20ms;  // At the expected rate.
constexpr std::size_t kMostPadding = 8 << 10;
constexpr Duration kTrainTimeout = 1s;

constexpr int kSamplesToSuspect = 2;
constexpr Duration kBetweenPings = 150ms;
constexpr Duration kHarmlessDelay = 10ms;  // A busy host adds this much to any round trip.
constexpr Duration kGrossDelay = 100ms;
constexpr Duration kShortestRest = 1s;
constexpr Duration kLongestRest = 32s;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
double rate_of(std::size_t bytes, Duration time) {
  return static_cast<double>(bytes) / seconds(std::max<Duration>(time, 1ns));
}

}  // namespace

SpeedTest::SpeedTest(Prober& prober)
    : prober_(prober), expected_rate_(prober.router().speed().bytes_per_second) {}

// An emulated link has its queue in this node, so its transmitter's busy time shows its rate. A
// real link's queue is out of sight, but a ping has to wait in it.
void SpeedTest::watch(Time now) {
  const fabric::Router& router = prober_.router();
  if (!router.emulated() && router.wire().shares_network(prober_.link())) return;
  Totals totals{.at = now, .link = router.counters(prober_.link())};
  for (const Direction link : kDirections) totals.port_bytes += router.counters(link).data_bytes;
  const Totals before = std::exchange(last_totals_, totals);
  const double port_rate = rate_of(totals.port_bytes - before.port_bytes, now - before.at);
  expected_rate_ = std::min(std::max(expected_rate_, port_rate), router.speed().bytes_per_second);
  if (running() || now < next_sample_) return;

  if (router.emulated()) {
    const std::uint64_t bytes = totals.link.data_bytes - before.link.data_bytes;
    if (bytes == 0) return;
    note_sample(rate_of(bytes, totals.link.busy - before.link.busy) < kSlowShare * expected_rate_,
                now);
  } else if (port_rate >= kSlowShare * expected_rate_) {
    // A slow link holds the port back for good. The ends of collectives do so only now and then.
    suspicious_samples_ = 0;
  } else if (const std::size_t ahead = prober_.session().unacknowledged_data_bytes(); ahead > 0) {
    prober_.send_over(Probe::ping,
                      {.owner = to_word(now), .amount = static_cast<std::uint32_t>(ahead)});
    next_sample_ = now + kBetweenPings;
  }
}

void SpeedTest::on_pong(const fabric::Label& pong, Time now) {
  if (pong.amount == 0 || running()) return;
  const Duration queued = now - time_in(pong) - 2 * prober_.router().speed().latency;
  const double share = rate_of(pong.amount, queued) / expected_rate_;
  // The slower the link, the longer a second sample would take, and the less it would add.
  if (queued > kGrossDelay && share < kSlowShare / 3) ++suspicious_samples_;
  note_sample(queued > kHarmlessDelay && share < kSlowShare, now);
}

void SpeedTest::note_sample(bool suspicious, Time now) {
  suspicious_samples_ = suspicious ? suspicious_samples_ + 1 : 0;
  if (suspicious_samples_ < kSamplesToSuspect) return;
  suspicious_samples_ = 0;
  if (prober_.ways_around().empty()) return;
  if (now - train_sent_ > 2 * kLongestRest) rest_after_acquittal_ = {};
  send_train(Stage::over, Route(prober_.link()), now);
}

void SpeedTest::retest(Time now) { send_train(Stage::retest, Route(prober_.link()), now); }

void SpeedTest::send_train(Stage stage, const Route& route, Time now) {
  const auto each =
      static_cast<std::size_t>(expected_rate_ * seconds(kTrainLength)) / kTrainPackets;
  const fabric::Payload padding =
      fabric::Payload::copy(std::vector<std::byte>(std::clamp<std::size_t>(each, 1, kMostPadding)));
  stage_ = stage;
  train_sent_ = now;
  sent_before_train_ = sent_by_other_links();
  train_bytes_ = kTrainPackets * (fabric::kHeaderBytes + padding.size);
  ++train_;
  for (std::uint32_t packet = 0; packet < kTrainPackets; ++packet) {
    prober_.send(Probe::train, {.sequence = train_, .amount = packet}, route, padding);
  }
}

// A packet's `tail` is when it arrived. A train that lacks a packet is never answered.
void SpeedTest::on_train(const fabric::Packet& packet) {
  const std::uint64_t heard = prober_.router().data_bytes_heard();
  if (packet.label.amount == 0) {
    arriving_ = {.train = packet.label.sequence, .data_bytes_before = heard};
  }
  if (packet.label.sequence != arriving_.train || packet.label.amount != arriving_.packets) return;
  if (++arriving_.packets % kQuarter != 0) return;
  const Time began = std::exchange(arriving_.quarter_began, packet.tail);
  if (arriving_.packets == kQuarter) return;
  arriving_.quickest = std::min(arriving_.quickest, packet.tail - began);
  if (arriving_.packets < kTrainPackets) return;
  prober_.send_over(Probe::train_time,
                    {.owner = static_cast<std::uint64_t>(arriving_.quickest.count()),
                     .sequence = arriving_.train,
                     .amount = static_cast<std::uint32_t>(heard - arriving_.data_bytes_before)});
}

SpeedTest::Verdict SpeedTest::on_train_time(const fabric::Label& report, Time now) {
  if (!running() || report.sequence != train_) return Verdict::none;
  const Duration quarter(report.owner);
  return on_rate(rate_of(train_bytes_ / 4, quarter), rate_of(report.amount / 4, quarter), now);
}

SpeedTest::Verdict SpeedTest::on_tick(Time now) {
  return running() && now - train_sent_ >= kTrainTimeout ? on_rate(0, 0, now) : Verdict::none;
}

std::uint64_t SpeedTest::sent_by_other_links() const {
  std::uint64_t bytes = 0;
  for (const Direction link : kDirections) {
    if (link != prober_.link()) bytes += prober_.router().counters(link).data_bytes;
  }
  return bytes;
}

SpeedTest::Verdict SpeedTest::on_rate(double rate, double heard_beside, Time now) {
  rate = std::min(rate, prober_.router().speed().bytes_per_second);
  const double sent_beside = rate_of(sent_by_other_links() - sent_before_train_, now - train_sent_);
  // An emulated train is in the control lane, which passes no port.
  const double port_rate =
      rate + (prober_.router().emulated() ? 0 : std::max(sent_beside, heard_beside));
  const Stage stage = std::exchange(stage_, Stage::idle);
  if (stage == Stage::retest) {
    rate_over_ = rate;
    if (rate <= rate_to_return_) return Verdict::not_well_yet;
    rate_to_return_ = 0;
    return Verdict::well_again;
  }
  if (stage == Stage::over) {
    rate_over_ = rate;
    rate_around_ = 0;
    ways_tried_ = 0;
    return port_rate < kSlowShare * expected_rate_ ? try_way_around(now) : acquit(now);
  }
  if (stage == Stage::around) {
    rate_around_ = std::max(rate_around_, rate);
    if (rate_over_ >= kSlowShare * rate_around_) return try_way_around(now);
    send_train(Stage::over_again, Route(prober_.link()), now);
    return Verdict::none;
  }
  if (port_rate >= kSlowShare * rate_around_) return acquit(now);
  // A real port is shared with the job's data during a retest, so the full rate cannot be asked.
  const double slowest_timed = rate_of(train_bytes_, kTrainTimeout);
  rate_to_return_ =
      std::min(2 * std::max({rate, rate_over_, slowest_timed}), kShareToReturn * rate_around_);
  return Verdict::slow;
}

SpeedTest::Verdict SpeedTest::try_way_around(Time now) {
  const std::vector<Route>& ways = prober_.ways_around();
  if (ways_tried_ < ways.size()) {
    send_train(Stage::around, ways[ways_tried_++], now);
    return Verdict::none;
  }
  if (rate_over_ > 0 && rate_around_ > 0) expected_rate_ = std::max(rate_over_, rate_around_);
  return acquit(now);
}

// On a busy host suspicions never cease, and trains would add to its load.
SpeedTest::Verdict SpeedTest::acquit(Time now) {
  rest_after_acquittal_ = std::clamp(2 * rest_after_acquittal_, kShortestRest, kLongestRest);
  next_sample_ = now + rest_after_acquittal_;
  return Verdict::none;
}

}  // namespace gridcast::membership
