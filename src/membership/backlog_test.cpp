#include "membership/backlog_test.hpp"

#include <utility>

namespace gridcast::membership {
namespace {

constexpr int kLeastDeliveries = 4;
constexpr double kLeastDelivery = 1000;  // Bytes. Less is only hellos and pings.
constexpr int kMostDrySpells = 2;
constexpr double kFirstTrainBytes = 32 << 10;
// Acknowledgements come in lumps, and a token bucket lets a burst through. The last train must
// dwarf both, unless it is so slow that it takes long all the same.
constexpr double kLastTrainBytes = 512 << 10;
constexpr double kMostTrainBytes = 16 << 20;
constexpr double kFarFaster = 2;
// A full port's traffic rises and falls with the job's, but was not seen to by so much.
constexpr double kRiseFromIdle = 3;
// A ping around a link that takes longer has waited at a port.
constexpr Duration kPromptAnswer = std::chrono::milliseconds(40);

}  // namespace

BacklogTest::Traffic BacklogTest::Traffic::between(const Pong& before, const Pong& after) {
  const double time = membership::seconds(std::max(after.at - before.at, Duration(1)));
  const double rate_out =
      rate_of(after.ping.bytes_out - before.ping.bytes_out, after.ping.at - before.ping.at);
  return {time, static_cast<double>(after.bytes_over_link - before.bytes_over_link),
          rate_out * time, static_cast<double>(after.bytes_in - before.bytes_in)};
}

bool BacklogTest::is_port_full(double rate, Share port) const {
  return rate >= kNearlyAll * fraction(port) * port_.full_rate();
}

void BacklogTest::on_tick(Time now) {
  if (backlog_.train && now - backlog_.train->ping.at > Timeouts::kMemory) cancel();
  const fabric::LinkSession& session = prober_.session();
  if (backlog_.train || session.unacknowledged_data_bytes() == 0) return;
  if (prober_.router().bytes_out_of_sight() == 0 || prober_.shares_network()) return;
  const Ping ping = prober_.ping(Ping::Way::around, now);
  const Ping before = std::exchange(last_tick_, ping);
  if (is_port_full(rate_of(ping.bytes_out - before.bytes_out, now - before.at), port_.share())) {
    return cancel();
  }
  const bool has_old_data = static_cast<std::int32_t>(before.packets - session.acknowledged()) > 0;
  if (has_old_data || backlog_.shortfall.has_begun()) prober_.ping_around_if_due(now);
}

std::optional<Evidence> BacklogTest::on_pong(const Pong& pong, Share expected, Time now) {
  if (pong.session != prober_.session().id() || prober_.shares_network()) return std::nullopt;
  if (backlog_.train) {
    const bool is_behind_train =
        pong.ping.way == Ping::Way::behind_train && pong.ping.at == backlog_.train->ping.at;
    return is_behind_train ? on_train_answered(pong, now) : std::nullopt;
  }
  // A ping is answered by both ways around, and a late neighbour answers several at once.
  const std::optional<Pong> before = backlog_.last;
  if (before && (pong.ping.at <= before->ping.at || pong.at <= before->at)) return std::nullopt;
  backlog_.last = pong;
  if (!before) return std::nullopt;

  const Traffic traffic = Traffic::between(*before, pong);
  const double share = traffic.link / traffic.seconds / port_.full_rate();
  const bool had_work = pong.has_overtaken(before->ping);
  backlog_.dry_spells = had_work ? 0 : backlog_.dry_spells + 1;
  if (backlog_.dry_spells > kMostDrySpells ||
      pong.ping.at - before->ping.at > Timeouts::kWorthAMap ||
      (!had_work && share >= kNearlyAll * fraction(expected)) ||
      is_port_full(traffic.in / traffic.seconds, prober_.ports().second)) {
    backlog_ = {.last = pong};
  } else if (had_work) {
    backlog_.slowest_answer = std::max(backlog_.slowest_answer, now - pong.ping.at);
    add(traffic, expected, now);
    return Evidence{Evidence::Cause::slowness, share, port_.full_rate()};
  }
  return std::nullopt;
}

void BacklogTest::add(const Traffic& traffic, Share expected, Time now) {
  Traffic& all = backlog_.traffic;
  if (backlog_.shortfall.has_begun()) {
    all = {all.seconds + traffic.seconds, all.link + traffic.link, all.out + traffic.out,
           all.in + traffic.in};
    if (traffic.link > kLeastDelivery) ++backlog_.deliveries;
  }
  backlog_.shortfall.add(traffic.link / traffic.seconds / port_.full_rate(),
                         std::chrono::duration<double>(traffic.seconds), expected);
  if (!backlog_.shortfall.has_begun()) backlog_ = {.last = backlog_.last};
  if (!backlog_.shortfall.is_worth_a_map() || backlog_.deliveries < kLeastDeliveries) return;
  if (now >= rests_until_ || all.link / all.seconds < excused_rate_ / 2) {
    send_train(kFirstTrainBytes, now);
  }
}

void BacklogTest::send_train(double bytes, Time now) {
  const std::vector<Route>& ways = prober_.ways_around();
  if (backlog_.way >= ways.size()) {
    rests_until_ = now + Timeouts::kMemory;
    excused_rate_ = backlog_.traffic.link / backlog_.traffic.seconds;
    return cancel();
  }
  backlog_.train = {prober_.ping(Ping::Way::behind_train, now), bytes,
                    static_cast<double>(prober_.session().unacknowledged_data_bytes())};
  send_padding(prober_.router(), ways[backlog_.way], bytes);
  send_probe(prober_.router(), backlog_.train->ping, ways[backlog_.way]);
}

std::optional<Evidence> BacklogTest::on_train_answered(const Pong& pong, Time now) {
  const Train train = std::exchange(backlog_.train, std::nullopt).value_or(Train());
  const Traffic loaded = Traffic::between(std::exchange(backlog_.last, pong).value_or(pong), pong);
  const Traffic usual = backlog_.traffic;
  const double rate = usual.link / usual.seconds;
  const double last_bytes =
      std::clamp(std::max(usual.out, usual.in) / usual.seconds * seconds(Timeouts::kTrain),
                 kLastTrainBytes, kMostTrainBytes);
  const bool has_outrun_link = train.bytes >= kLastTrainBytes &&
                               train.bytes >= kFarFaster * rate * loaded.seconds &&
                               kClearRise * loaded.link >= rate * loaded.seconds;
  if (!has_outrun_link && train.bytes < last_bytes && now - train.ping.at < 2 * Timeouts::kTrain) {
    send_train(std::min(4 * train.bytes, last_bytes), now);
    return std::nullopt;
  }
  const double rate_out =
      rate_of(prober_.router().bytes_out() - train.ping.bytes_out, now - train.ping.at);
  const auto have_ports_risen = [&](double times) {
    return rate_out >= times * usual.out / usual.seconds &&
           loaded.in / loaded.seconds >= times * usual.in / usual.seconds;
  };
  const bool ports_had_room = has_outrun_link || have_ports_risen(kClearRise);
  const bool was_way_clear = backlog_.slowest_answer < kPromptAnswer;
  if (ports_had_room && was_way_clear) port_.note_loaded(train.bytes / loaded.seconds, rate_out);
  // If the link has sped up too, the rise shows only that some hardship has passed.
  const bool is_still_slow =
      loaded.link - rate * loaded.seconds < std::min(train.bytes / 4, train.backlog_bytes / 2);
  const bool were_ports_idle = has_outrun_link && was_way_clear && have_ports_risen(kRiseFromIdle);
  const bool may_be_port = !were_ports_idle && std::min(rate_out, loaded.in / loaded.seconds) <
                                                   IntakeTest::kSlow * port_.full_rate();
  if (ports_had_room && !may_be_port && is_still_slow && port_.is_slow_for_a_link(rate)) {
    cancel();
    return Evidence{Evidence::Cause::slowness, rate / port_.full_rate(), port_.full_rate(), true};
  }
  ++backlog_.way;
  send_train(kFirstTrainBytes, now);
  return std::nullopt;
}

}  // namespace gridcast::membership
