#include "membership/speed_test.hpp"

#include <algorithm>
#include <utility>

namespace gridcast::membership {
namespace {

using namespace std::chrono_literals;

// A link is slow under this share of the rate around it. Above that, a detour may cost as much.
constexpr double kSlowShare = 0.6;
// A backlog that stands while the ports move less than this share of what they can is not theirs.
constexpr double kFullShare = 0.8;
constexpr double kShareToReturn = 0.8;

// Enough packets that a link which damages one in 100 is all but sure to damage one of a train.
constexpr std::uint32_t kTrainPackets = 512;
constexpr std::uint32_t kQuarter = kTrainPackets / 4;
constexpr Duration kTrainLength = 20ms;  // At the expected rate.
constexpr double kModestRate = 12.5e6;   // A train for this outlasts a token bucket's burst.
constexpr std::size_t kMostPadding = 8 << 10;
constexpr Duration kTrainTimeout = 1s;

constexpr int kSamplesToSuspect = 2;
constexpr Duration kBetweenPings = 150ms;
constexpr Duration kHarmlessDelay = 10ms;  // A busy host adds this much to any round trip.
constexpr Duration kGrossDelay = 100ms;
constexpr Duration kShortestRest = 250ms;
constexpr Duration kLongestRest = 32s;

}  // namespace

SpeedTest::SpeedTest(Prober& prober)
    : prober_(prober), expected_rate_(prober.router().speed().bytes_per_second) {}

// An emulated link has its queue in this node, so its transmitter's busy time shows its rate. A
// real link's queue is out of sight, but pings and acknowledgements have to wait for it.
void SpeedTest::watch(bool may_begin, Time now) {
  const fabric::Router& router = prober_.router();
  if (!router.emulated() && router.wire().shares_network(prober_.link())) return;
  Totals totals{.at = now,
                .heard_bytes = router.payload_bytes_heard(),
                .link = router.counters(prober_.link())};
  for (const Direction link : kDirections) totals.port_bytes += router.counters(link).data_bytes;
  const Totals before = std::exchange(last_totals_, totals);
  const double port_rate = rate_of(totals.port_bytes - before.port_bytes, now - before.at);
  expected_rate_ = std::min(std::max(expected_rate_, port_rate), router.speed().bytes_per_second);
  most_heard_ =
      std::max(most_heard_, rate_of(totals.heard_bytes - before.heard_bytes, now - before.at));
  const bool backlog_is_old = !router.emulated() && has_old_backlog(now);
  if (running() || now < rests_until_ || !may_begin) return;
  if (suspicious_samples_ >= kSamplesToSuspect) return begin(Suspicion::samples, now);
  if (backlog_is_old && port_rate < kFullShare * expected_rate_)
    return begin(Suspicion::backlog, now);
  if (now < next_sample_) return;

  if (router.emulated()) {
    const std::uint64_t bytes = totals.link.data_bytes - before.link.data_bytes;
    if (bytes == 0) return;
    note_sample(rate_of(bytes, totals.link.busy - before.link.busy) < kSlowShare * expected_rate_);
  } else if (port_rate >= kSlowShare * expected_rate_) {
    // A slow link holds the port back for good. The ends of collectives do so only now and then.
    suspicious_samples_ = 0;
  } else if (const std::size_t ahead = prober_.session().unacknowledged_data_bytes(); ahead > 0) {
    prober_.send_over(Probe::ping,
                      {.owner = to_word(now), .amount = static_cast<std::uint32_t>(ahead)});
    next_sample_ = now + kBetweenPings;
  }
}

// This needs no ping, which would take as long as the whole backlog.
bool SpeedTest::has_old_backlog(Time now) {
  const fabric::LinkSession& session = prober_.session();
  const std::uint32_t waiting = sent_by_then_ - session.acknowledged();
  if (waiting == 0 || waiting > session.unacknowledged().size() ||
      session.unacknowledged_data_bytes() == 0) {
    sent_by_then_ = session.sent();
    backlog_since_ = now;
  }
  return now - backlog_since_ > kGrossDelay;
}

void SpeedTest::on_pong(const fabric::Label& pong, Time now) {
  if (pong.amount == 0 || running() || time_in(pong) < timing_began_) return;
  const Duration queued = now - time_in(pong) - 2 * prober_.router().speed().latency;
  const double share = rate_of(pong.amount, queued) / expected_rate_;
  // The slower the link, the longer a second sample would take, and the less it would add.
  if (queued > kGrossDelay && share < kSlowShare / 3) ++suspicious_samples_;
  note_sample(queued > kHarmlessDelay && share < kSlowShare);
}

void SpeedTest::note_sample(bool suspicious) {
  suspicious_samples_ = suspicious ? suspicious_samples_ + 1 : 0;
}

void SpeedTest::begin(Suspicion suspicion, Time now) {
  suspicion_ = suspicion;
  suspicious_samples_ = 0;
  if (prober_.ways_around().empty()) return;
  if (now - timing_began_ > 2 * kLongestRest) rest_after_acquittal_ = {};
  time_link(Stage::over, now);
}

// An emulated train is in the control lane, and waits behind no data.
void SpeedTest::time_link(Stage stage, Time now) {
  if (prober_.router().emulated()) return send_train(stage, Route(prober_.link()), now);
  begin_timing(stage, now);
  times_backlog_ = true;
  send_mark();
}

void SpeedTest::begin_timing(Stage stage, Time now) {
  stage_ = stage;
  times_backlog_ = false;
  timing_began_ = now;
  sent_before_timing_ = sent_by_other_links();
  ++train_;
}

void SpeedTest::send_mark() {
  prober_.send_around(Probe::mark, {.sequence = train_, .amount = prober_.session().sent()});
}

void SpeedTest::on_no_backlog(const fabric::Label& report, Time now) {
  if (!running() || report.sequence != train_) return;
  if (only_watches_backlog()) return cancel();
  send_train(stage_, Route(prober_.link()), now);
}

SpeedTest::Verdict SpeedTest::on_backlog_rate(const fabric::Label& report, Time now) {
  if (!running() || report.sequence != train_) return Verdict::none;
  return on_rate(static_cast<double>(report.owner), static_cast<double>(report.check), now);
}

bool SpeedTest::occupies_port() const {
  return running() && !only_watches_backlog() && !prober_.router().emulated();
}

// Where the `bandwidth` setting is far too high, every link is suspected. Trains to suit that
// setting would crowd out the job and each other.
std::size_t SpeedTest::padding_bytes() const {
  const double rate = prober_.router().emulated()
                          ? expected_rate_
                          : std::min(expected_rate_, std::max(most_heard_, kModestRate));
  const auto each = static_cast<std::size_t>(rate * seconds(kTrainLength)) / kTrainPackets;
  return std::clamp<std::size_t>(each, 1, kMostPadding);
}

void SpeedTest::retest(Time now) { send_train(Stage::retest, Route(prober_.link()), now); }

void SpeedTest::send_train(Stage stage, const Route& route, Time now) {
  const fabric::Payload padding = fabric::Payload::copy(std::vector<std::byte>(padding_bytes()));
  begin_timing(stage, now);
  train_bytes_ = kTrainPackets * (fabric::kHeaderBytes + padding.size);
  for (std::uint32_t packet = 0; packet < kTrainPackets; ++packet) {
    prober_.send(Probe::train, {.sequence = train_, .amount = packet}, route, padding);
  }
}

// A packet's `tail` is when it arrived. A train that lacks a packet is never answered.
void SpeedTest::on_train(const fabric::Packet& packet) {
  // Beside this train, that is.
  const std::uint64_t heard =
      prober_.router().payload_bytes_heard() - packet.label.amount * packet.payload.size;
  if (packet.label.amount == 0) {
    arriving_ = {.train = packet.label.sequence, .data_bytes_before = heard};
  }
  if (packet.label.sequence != arriving_.train || packet.label.amount != arriving_.packets) return;
  if (++arriving_.packets % kQuarter != 0) return;
  const Time began = std::exchange(arriving_.quarter_began, packet.tail);
  if (arriving_.packets == kQuarter) {
    arriving_.first_quarter_ended = packet.tail;
    arriving_.data_bytes_by_then = heard;
    return;
  }
  arriving_.quickest = std::min(arriving_.quickest, packet.tail - began);
  if (arriving_.packets < kTrainPackets) return;
  const std::size_t port_bytes =
      3 * kQuarter * wire_size(packet) + heard - arriving_.data_bytes_by_then;
  const double port_rate = rate_of(port_bytes, packet.tail - arriving_.first_quarter_ended);
  const fabric::Label report{
      .owner = static_cast<std::uint64_t>(arriving_.quickest.count()),
      .check = static_cast<std::uint64_t>(port_rate),
      .sequence = arriving_.train,
      .amount = static_cast<std::uint32_t>(heard - arriving_.data_bytes_before)};
  prober_.send_over(Probe::train_time, report);
  // Over a link that is slow both ways, it waits behind this end's own backlog.
  prober_.send_around(Probe::train_time, report);
}

SpeedTest::Verdict SpeedTest::on_train_time(const fabric::Label& report, Time now) {
  if (!running() || report.sequence != train_) return Verdict::none;
  const Duration quarter(report.owner);
  double rate = rate_of(train_bytes_ / 4, quarter);
  if (stage_ == Stage::around) {
    // One quarter that was read in a burst must not make the way around seem quicker than it is.
    port_rate_around_ = static_cast<double>(report.check);
    if (!prober_.router().emulated()) rate = std::min(rate, port_rate_around_);
  }
  return on_rate(rate, rate_of(report.amount / 4, quarter), now);
}

SpeedTest::Verdict SpeedTest::on_tick(Time now) {
  if (!running()) return Verdict::none;
  const bool timed_out = now - timing_began_ >= kTrainTimeout;
  if (times_backlog_) {
    // The marks may have been lost, which says nothing of this link.
    timed_out ? send_train(stage_, Route(prober_.link()), now) : send_mark();
    return Verdict::none;
  }
  if (!timed_out) return Verdict::none;
  if (prober_.router().emulated() || stage_ == Stage::retest) return on_rate(0, 0, now);
  // Nothing is known of the neighbour's port. The train may have been too long for either one.
  expected_rate_ /= 2;
  cancel();
  return acquit(now);
}

std::uint64_t SpeedTest::sent_by_other_links() const {
  std::uint64_t bytes = prober_.router().padding_passed_on();
  for (const Direction link : kDirections) {
    if (link != prober_.link()) bytes += prober_.router().counters(link).data_bytes;
  }
  return bytes;
}

// A train is too short to say much about a port, so it is excused by less.
bool SpeedTest::is_quick(double rate, double port_rate, double link_limit,
                         double port_limit) const {
  if (!times_backlog_) return port_rate >= kSlowShare * link_limit;
  return rate >= kSlowShare * link_limit || port_rate >= kFullShare * port_limit;
}

SpeedTest::Verdict SpeedTest::on_rate(double rate, double heard_beside, Time now) {
  rate = std::min(rate, prober_.router().speed().bytes_per_second);
  const double sent_beside =
      rate_of(sent_by_other_links() - sent_before_timing_, now - timing_began_);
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
    if (!is_quick(rate, port_rate, expected_rate_, expected_rate_)) return try_way_around(now);
    // The other links' data may end at any moment, and timing a backlog again costs little.
    return times_backlog_ && rate < kSlowShare * expected_rate_ ? Verdict::none : acquit(now);
  }
  if (stage == Stage::around) {
    rate_around_ = std::max(rate_around_, rate);
    if (rate_over_ >= kSlowShare * rate_around_) return try_way_around(now);
    time_link(Stage::over_again, now);
    return Verdict::none;
  }
  const double port_limit = std::min(port_rate_around_, prober_.router().speed().bytes_per_second);
  if (is_quick(rate, port_rate, rate_around_, port_limit)) return acquit(now);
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
  rests_until_ = now + rest_after_acquittal_;
  return Verdict::none;
}

}  // namespace gridcast::membership
