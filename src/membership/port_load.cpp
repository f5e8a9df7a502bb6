#include "membership/port_load.hpp"

#include <utility>

namespace gridcast::membership {
namespace {

using namespace std::chrono_literals;

// The first round is as much as the port takes in so long.
constexpr Duration kFirstRound = 300ms;
constexpr double kLeastPadding = 1 << 10;
// Padding must take longer than chance delays could explain. Those grow with the round trip, but
// the job waits for as long as the padding takes.
constexpr Duration kLeastPatience = 400ms;
constexpr Duration kMostPatience = 1s;
// Neither distance, nor a pause, nor a busy neighbour explains so long a wait while bytes come.
constexpr Duration kLongestRoundTrip = 3s;
// Of its rate. A neighbour's port that carries so much may be what holds the padding up.
constexpr double kBusy = 0.7;
// Tells the ping before the padding from the one behind it.
constexpr Duration kJustBefore{1};

}  // namespace

Duration PortLoad::Padding::patience() const {
  return std::clamp((began_at - sent_at) / 2, kLeastPatience, kMostPatience);
}

bool PortLoad::Padding::is_overdue(Time now) const {
  return is_out() && now - sent_at >= kLongestRoundTrip;
}

bool PortLoad::Padding::was_held_up(Time now) const {
  return is_enough || is_overdue(now) ||
         (began_at != kNever && std::min(ended_at, now) - began_at >= patience());
}

void PortLoad::begin(std::span<const Direction> links, double rate, Time now) {
  last_beat_ = {};
  most_in_ = most_out_ = 0;
  // The second of two tests need not find the amounts afresh.
  const bool follows = now < full_until_;
  const double first = rate * seconds(kFirstRound) / static_cast<double>(links.size());
  for (const Direction link : links) {
    Padding& padding = padding_[index(link)];
    // A neighbour that crawls would never get through its own data if it were given more. What is
    // still out is timed afresh, also because its ping may have been lost with a connection.
    if (padding.is_out()) {
      padding = {.bytes = padding.bytes, .sent_at = now};
      send_probe(router_, Ping{.at = now}, Route(link));
      continue;
    }
    padding = {.bytes = (follows ? padding.bytes : first) / 2, .ended_at = now};
  }
  send_round(links, now);
}

// Only the last few beats count, or hours of receiving would hide all that the test then sends.
void PortLoad::watch(const IntakeTest::Beat& beat, double rate_out, double full_rate) {
  constexpr Duration kRemembered = 300ms;
  const Traffic before = std::exchange(behind_intake_, {});
  if (beat.rate < kBusy * full_rate) return;
  const Duration time = std::min(before.time, kRemembered);
  const double earlier_rate = time > Duration() ? rate_of(before.out, before.time) : 0;
  behind_intake_ = {
      .out = earlier_rate * seconds(time) + std::min(rate_out, full_rate) * seconds(beat.time),
      .time = time + beat.time};
}

IntakeTest::Load PortLoad::on_heartbeat(std::span<const Direction> links,
                                        const IntakeTest::Beat& beat, double rate_out,
                                        double full_rate, Time now) {
  using enum IntakeTest::Load::State;
  const double enough = IntakeTest::kSlow * beat.expected_rate;
  // Acknowledgements that have waited behind a busy intake come in one lump.
  rate_out = std::min(rate_out, full_rate);
  const Traffic traffic{beat.rate * seconds(beat.time), rate_out * seconds(beat.time), beat.time};
  // One heartbeat would not do, since a burst follows every stall.
  const Traffic lately = traffic + std::exchange(last_beat_, traffic);
  if (lately.time > traffic.time) {
    most_in_ = std::max(most_in_, rate_of(lately.in, lately.time));
    const Traffic acknowledged = behind_intake_ + traffic;
    most_out_ = std::max(most_out_, rate_of(acknowledged.out, acknowledged.time));
  }
  const bool intake_is_busy = rate_of(lately.in, lately.time) >= kBusy * full_rate;
  behind_intake_ = intake_is_busy ? behind_intake_ + traffic : traffic;
  if (std::min(most_in_, most_out_) >= enough || links.size() < 2) {
    return {had_room, most_in_};
  }
  const auto of = [&](Direction link) -> const Padding& { return padding_[index(link)]; };
  const auto has_begun = [&](Direction link) {
    const Time began_at = std::min(of(link).began_at, of(link).sent_at + kLongestRoundTrip / 2);
    return of(link).sent_at == round_began_at_ && began_at <= now - beat.time;
  };
  if (!are_all_held_up_ && std::ranges::any_of(links, has_begun)) {
    if (!beat.is_pressed) return {had_room, most_in_};  // A stall is no measure of a port.
    round_ = round_ + traffic;
  }
  are_all_held_up_ =
      std::ranges::all_of(links, [&](Direction link) { return of(link).was_held_up(now); });
  if (are_all_held_up_) {
    const auto is_witness = [&](Direction link) {
      return of(link).is_overdue(now) ||
             of(link).neighbours_rate.value_or(full_rate) < kBusy * full_rate;
    };
    const auto is_unheard = [&](Direction link) {
      return !of(link).neighbours_rate && !of(link).is_overdue(now);
    };
    const bool has_witnesses = std::ranges::count_if(links, is_witness) >= 2;
    if (!has_witnesses && std::ranges::any_of(links, is_unheard)) return {};
    // A port that sends at its rate, as a broadcast's root does, holds padding up all the same.
    const bool is_full =
        has_witnesses && round_.time > Duration() && rate_of(round_.out, round_.time) < enough;
    if (is_full) full_until_ = now + Timers::kMemory;
    return {is_full ? full : had_room, rate_of(round_.in, round_.time)};
  }
  // The links' padding must meet at the port, or each would have to fill it alone.
  const auto keeps_up = [&](Direction link) {
    return !of(link).is_out() && !of(link).was_held_up(now);
  };
  const auto is_awaited = [&](Direction link) {
    return of(link).is_out() && now - of(link).sent_at < kLeastPatience;
  };
  const auto outruns_test = [&](Direction link) {
    return keeps_up(link) && of(link).bytes >= kMostPadding;
  };
  if (std::ranges::any_of(links, outruns_test)) return {had_room, most_in_};
  if (std::ranges::any_of(links, keeps_up) && std::ranges::none_of(links, is_awaited)) {
    send_round(links, now);
  }
  return {};
}

void PortLoad::send_round(std::span<const Direction> links, Time now) {
  round_began_at_ = now;
  round_ = {};
  are_all_held_up_ = false;
  std::array<bool, 4> is_due{};
  for (const Direction link : links) {
    Padding& padding = padding_[index(link)];
    if (padding.is_out()) continue;
    is_due[index(link)] = true;
    const bool is_enough = padding.was_held_up(now);
    padding = {.bytes = std::clamp(is_enough ? padding.bytes : 2 * padding.bytes, kLeastPadding,
                                   kMostPadding),
               .is_enough = is_enough,
               .sent_at = now,
               .neighbours_rate = is_enough ? padding.neighbours_rate : std::nullopt};
    send_probe(router_, Ping{.at = now - kJustBefore}, Route(link));
  }
  for (const Direction link : links) {
    const Padding& padding = padding_[index(link)];
    if (!is_due[index(link)]) continue;
    // Short packets let the links take turns, and the neighbours' hellos in between.
    send_padding(router_, there_and_back(Route(link)), padding.bytes,
                 std::max(padding.bytes / 4, kLeastPadding));
    send_probe(router_, Ping{.at = now}, Route(link));
  }
}

void PortLoad::on_answer(Direction link, const Pong& pong, Time now) {
  Padding& padding = padding_[index(link)];
  if (!padding.is_out() || pong.ping.at < padding.sent_at - kJustBefore) return;
  if (padding.began_at == kNever) {
    padding.began_at = now;
    padding.first_answer = pong;
  }
  if (pong.ping.at < padding.sent_at) return;
  padding.ended_at = now;
  const Pong& first = padding.first_answer;
  padding.neighbours_rate = std::max(rate_of(pong.bytes_in - first.bytes_in, pong.at - first.at),
                                     rate_of(pong.bytes_out - first.bytes_out, pong.at - first.at));
}

}  // namespace gridcast::membership
