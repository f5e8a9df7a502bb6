#include "membership/port_watch.hpp"

#include <utility>

#include "fabric/pacer.hpp"
#include "membership/prober.hpp"

namespace gridcast::membership {
namespace {

constexpr double kKilo = 1000;
// Two rates are taken for the same if the lower is this share of the higher.
constexpr double kAlike = 0.7;
// A peak is a little too high. A pace that is too high lets the queue grow without end, while
// acknowledgements make up for one that is too low.
constexpr double kPacedShare = 0.9;
// Delays make lumps, which raise a peak further. A port is blamed only by this much of one.
constexpr double kSureShare = 0.8;
constexpr std::int64_t kOnlyProbes = 8 << 10;  // In bytes.
constexpr int kBeatsToBeFull = 4;

std::uint32_t in_kilo(double rate) {
  return static_cast<std::uint32_t>(std::clamp(rate / kKilo, 0.0, 1e9));
}

}  // namespace

bool PortWatch::on_heartbeat(std::span<const Direction> links, Time now) {
  const Duration time = router_.now() - std::exchange(sampled_at_, router_.now());
  const double lasting_rate = sample_intake(time);
  if (router_.emulated()) return read_transmitter(now);
  if (lasting_rate > share_to_show(share_) * full_rate() &&
      now >= penalty_.since() + penalty_.wait()) {
    share_ = Share::full;
  }
  pace_port();
  forget_unused_share(lasting_rate, now);

  const auto shares_network = [&](Direction link) { return router_.wire().shares_network(link); };
  const double rate = kKilo * latest_.port;
  const bool is_peak = has_been_loaded_ && !bears_out_setting();
  const double expected = fraction(share_) * (is_peak ? kSureShare : 1) * full_rate();
  const std::int64_t out = router_.bytes_out();
  const std::int64_t sent = out - std::exchange(bytes_out_, out);
  const double rate_out = rate_of(sent, time);
  // A port that moves next to nothing is stalled or idle. One that is slow outward may hear nothing
  // for long, since its neighbours are waiting for it.
  const std::uint64_t heard = router_.bytes_heard();
  moved_ += std::max(static_cast<std::int64_t>(heard - std::exchange(bytes_heard_, heard)), sent);
  const bool moves = moved_ > kOnlyProbes;
  if (moves) moved_ = 0;
  quiet_for_ = moves ? Duration() : quiet_for_ + time;
  const bool was_loaded = test_.wants_padding();
  const bool has_backlog = rate_out < IntakeTest::kSlow * expected &&
                           rate_of(own_backlog(), timeouts_.late_answer()) > rate &&
                           !falls_short_only_of_guess(std::max(rate, rate_out));
  const bool is_pressed = quiet_for_ < timeouts_.late_hello() && links.size() > 1 &&
                          router_.ports() == 1 && (was_loaded || has_backlog) &&
                          std::ranges::none_of(links, shares_network);
  const IntakeTest::Beat beat{rate, expected, is_pressed, time};
  if (!was_loaded) load_.watch(beat, rate_out, full_rate());
  const auto result =
      test_.on_heartbeat(beat, now,
                         was_loaded ? load_.on_heartbeat(links, beat, rate_out, full_rate(), now)
                                    : IntakeTest::Load());
  if (test_.wants_padding() && !was_loaded) load_.begin(links, test_.usual_rate(), now);
  if (!result) return false;
  // That may show that no port here is any faster, and then the test asked too much.
  const double asked = full_rate();
  note_loaded(0, result->rate);
  if (full_rate() < kAlike * asked) test_.forget_failure();
  const double share = result->rate / full_rate();
  if (!result->is_slow || share >= IntakeTest::kSlow * fraction(share_)) return false;
  penalty_.relapse(Timers::kMemory, now);
  share_ = step_below(share);
  return true;
}

bool PortWatch::read_transmitter(Time now) {
  const fabric::LinkQueue::Work work = router_.sent_by_port();
  const Duration busy = work.busy - sent_.busy;
  if (busy < std::chrono::microseconds(100)) return false;
  const double share = rate_of(work.bytes - std::exchange(sent_, work).bytes, busy) /
                       router_.speed().bytes_per_second;
  if (share > share_to_show(share_) && now >= penalty_.since() + penalty_.wait())
    share_ = Share::full;
  shortfall_.add(share, busy, share_);
  if (!shortfall_.is_worth_a_map()) return false;
  penalty_.relapse(Timers::kMemory, now);
  share_ = step_below(std::exchange(shortfall_, {}).share());
  return true;
}

// A neighbour's test is meant to back up the link by which its padding returns. If that began a
// test here, tests would spread over the grid, and every call would wait for one at each hop. A
// port that is slow itself holds padding up on several links.
std::size_t PortWatch::own_backlog() const {
  const std::size_t bytes = router_.bytes_out_of_sight();
  std::size_t padded_bytes = 0;
  int padded_links = 0;
  for (const Direction link : kDirections) {
    if (bytes == 0 || !router_.holds_padding(link)) continue;
    ++padded_links;
    padded_bytes = router_.wire().unacknowledged_bytes_on(link);
  }
  return padded_links == 1 ? bytes - std::min(bytes, padded_bytes) : bytes;
}

// Only the job's traffic can show that a port has healed. One that is never kept full even at its
// share would keep that for good, though nothing speaks for it any longer.
void PortWatch::forget_unused_share(double rate, Time now) {
  if (rate < IntakeTest::kSlow * fraction(share_) * full_rate()) had_room_at_ = now;
  if (share_ == Share::full || now - had_room_at_ >= Timers::kRetest) share_used_at_ = now;
  if (now - share_used_at_ >= Timers::kLongestBackOff) share_ = Share::full;
}

// A rate counts once it has lasted for two heartbeats, since a burst follows every stall.
double PortWatch::sample_intake(Duration time) {
  const Peaks before = std::exchange(latest_, {});
  for (const Direction link : kDirections) {
    const std::uint64_t bytes = router_.bytes_in(link);
    const std::uint32_t rate =
        in_kilo(rate_of(bytes - std::exchange(bytes_in_[index(link)], bytes), time));
    latest_ = {std::max(latest_.link, rate), latest_.port + rate};
  }
  if (router_.ports() > 1) latest_.port = latest_.link;
  const Peaks lasting{std::min(before.link, latest_.link), std::min(before.port, latest_.port)};
  hear(own_ = higher(own_, lasting));
  return kKilo * lasting.port;
}

// A port that stays at its peak with a queue behind it is full, whatever the setting says.
void PortWatch::pace_port() {
  const double queue = rate_of(router_.bytes_out_of_sight(), 3 * fabric::Lead::kUsual) / kKilo;
  const bool seems_full = latest_.port >= kNearlyAll * known_.port && queue > known_.port &&
                          router_.bytes_out_of_sight() > 4 * kLongestPadding;
  full_beats_ = seems_full ? full_beats_ + 1 : 0;
  has_been_full_ |= full_beats_ >= kBeatsToBeFull;
  const double setting = router_.speed().bytes_per_second;
  const double peak = kKilo * known_.port;
  const bool is_wrong = kAlike * peak > setting || (has_been_full_ && peak < kAlike * setting);
  // A port that is slower than the setting has long packets, a few of which outlast a stall anyway.
  router_.set_real_rate(
      is_wrong ? std::max(kPacedShare * peak, setting / fabric::Pacer::kHighestSpeedFactor)
               : setting,
      is_wrong ? peak > setting : bears_out_setting());
}

void PortWatch::note_loaded(double link, double port) {
  has_been_loaded_ = true;
  hear(own_ = higher(own_, {in_kilo(link), in_kilo(router_.ports() > 1 ? link : port)}));
}

// A test's padding holds up every call for seconds, and against a guess that is too high each
// healthy port would have one in its turn. See journal/decisions/measuring-links.md.
bool PortWatch::falls_short_only_of_guess(double rate) const {
  const double peak = kKilo * known_.port;
  return router_.speed().is_guess && peak < kAlike * router_.speed().bytes_per_second &&
         rate >= IntakeTest::kSlow * kSureShare * peak;
}

bool PortWatch::bears_out_setting() const {
  const double setting = router_.speed().bytes_per_second / kKilo;
  return known_.port >= kAlike * setting && known_.link <= setting / kAlike &&
         (known_.port <= setting / kAlike || known_.link >= kAlike * setting);
}

double PortWatch::full_rate() const {
  const double setting = router_.speed().bytes_per_second;
  if (bears_out_setting()) return setting;
  return std::max(kKilo * known_.port, has_been_loaded_ ? 1 : setting);
}

bool PortWatch::is_slow_for_a_link(double rate) const {
  return bears_out_setting() || rate < kAlike * kKilo * known_.link;
}

}  // namespace gridcast::membership
