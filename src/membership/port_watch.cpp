#include "membership/port_watch.hpp"

#include <utility>

#include "membership/prober.hpp"

namespace gridcast::membership {
namespace {

constexpr double kKilo = 1000;
// Two rates are taken for the same if the lower is this share of the higher.
constexpr double kAlike = 0.7;
// A busy host also holds a port back, so only a port well under its share is suspected.
constexpr double kSlowPort = 0.6;
constexpr int kLoadedBeats = 3;
// A peak is a little too high. A pace that is too high lets the queue grow without end, while
// acknowledgements make up for one that is too low.
constexpr double kPacedShare = 0.9;
constexpr int kBeatsToBeFull = 4;

std::uint32_t in_kilo(double rate) {
  return static_cast<std::uint32_t>(std::clamp(rate / kKilo, 0.0, 1e9));
}

}  // namespace

bool PortWatch::on_heartbeat(std::span<const Direction> links, Time now) {
  const Duration time = router_.now() - std::exchange(sampled_at_, router_.now());
  const double lasting_rate = sample_intake(time);
  if (lasting_rate > share_to_show(share_) * full_rate() &&
      now >= back_off_.since() + back_off_.wait()) {
    share_ = Share::full;
  }
  pace_port();
  if (now < rests_until_) return false;
  const std::optional<double> tested = test(kKilo * latest_.port, time, links);
  if (!tested) return false;

  // A host that is short of CPU for a moment looks like a slow port, so it must fail twice.
  const bool fails = *tested < kSlowPort * fraction(share_);
  const bool failed_lately =
      std::exchange(failed_last_test_, fails) && now < rests_until_ + Timeouts::kMemory;
  rests_until_ = now + (fails ? Timeouts::kMemory / 2 : Timeouts::kMemory);
  if (!fails || !failed_lately) return false;
  back_off_.relapse(Timeouts::kMemory, now);
  share_ = step_below(*tested);
  return true;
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
  const Peaks lasting{std::min(before.link, latest_.link), std::min(before.port, latest_.port)};
  hear(own_ = higher(own_, lasting));
  return kKilo * lasting.port;
}

// A port that stays at its peak with a queue behind it is full, whatever the setting says.
void PortWatch::pace_port() {
  const double queue = rate_of(router_.bytes_out_of_sight(), 3 * fabric::Pacer::kLead) / kKilo;
  const bool seems_full = latest_.port >= kNearlyAll * known_.port && queue > known_.port &&
                          router_.bytes_out_of_sight() > 4 * kLongestPadding;
  full_beats_ = seems_full ? full_beats_ + 1 : 0;
  has_been_full_ |= full_beats_ >= kBeatsToBeFull;
  const double setting = router_.speed().bytes_per_second;
  const double peak = kKilo * known_.port;
  router_.pace_at(has_been_full_ && peak < kAlike * setting
                      ? std::max(kPacedShare * peak, setting / fabric::Pacer::kHighestSpeedFactor)
                      : setting);
}

// Gives the port's share at the end of a test, or 1 if padding made it move more.
std::optional<double> PortWatch::test(double rate, Duration time,
                                      std::span<const Direction> links) {
  const double share = rate / full_rate();
  const auto shares_network = [&](Direction link) { return router_.wire().shares_network(link); };
  // A port that moves next to nothing is stalled or idle.
  const bool is_pressed = rate * seconds(time) > kLongestPadding && links.size() > 1 &&
                          rate_of(router_.bytes_out_of_sight(), timeouts_.late_answer()) > rate &&
                          std::ranges::none_of(links, shares_network);
  Suspicion& it = suspicion_;
  if (it.usual_rate > 0) {
    it.loaded_rates += rate;
    if (++it.loaded_beats == kLoadedBeats) {
      const double loaded = it.loaded_rates / kLoadedBeats;
      const bool had_room = loaded >= kClearRise * std::exchange(it, {}).usual_rate;
      note_loaded(0, had_room ? rate : loaded);
      return had_room || !is_pressed ? 1 : loaded / full_rate();
    }
  } else if (is_pressed) {
    it.shortfall.add(share, time, share_);
    if (!it.shortfall.is_worth_a_map()) return std::nullopt;
    if (it.shortfall.share() >= kSlowPort * fraction(share_)) {
      it = {};
      return std::nullopt;
    }
    it.usual_rate = it.shortfall.share() * full_rate();
  } else {
    it = {};
    return std::nullopt;
  }
  // The padding grows only with what the port has been seen to take.
  const double extra = 0.75 * it.usual_rate + 2 * std::max(rate - it.usual_rate, 0.0);
  for (const Direction link : links) {
    Route there_and_back(link);
    there_and_back.append(opposite(link));
    send_padding(router_, there_and_back,
                 extra * seconds(timeouts_.heartbeat) / static_cast<double>(links.size()));
  }
  return std::nullopt;
}

void PortWatch::note_loaded(double link, double port) {
  has_been_loaded_ = true;
  hear(own_ = higher(own_, {in_kilo(link), in_kilo(port)}));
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
