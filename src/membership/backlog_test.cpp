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
constexpr double kLongestPacket = 256 << 10;
constexpr double kFarFaster = 2;
// Of a port with no queue, whose traffic is then counted exactly.
constexpr double kRiseFromIdle = 1.5;

}  // namespace

BacklogTest::Traffic BacklogTest::Traffic::between(const Pong& before, const Pong& after) {
  const double time = membership::seconds(std::max(after.at - before.at, Duration(1)));
  const double rate_out =
      rate_of(after.ping.bytes_out - before.ping.bytes_out, after.ping.at - before.ping.at);
  const auto link = static_cast<double>(after.bytes_over_link - before.bytes_over_link);
  return {time, link, rate_out * time, static_cast<double>(after.bytes_in - before.bytes_in),
          link > (after.is_amid_packet ? 0 : kLeastDelivery) ? 1 : 0};
}

void BacklogTest::Traffic::add(const Traffic& more) {
  *this = {seconds + more.seconds, link + more.link, out + more.out, in + more.in,
           deliveries + more.deliveries};
}

// `rate` is that of all four links, so with four ports all must be full.
bool BacklogTest::is_port_full(double rate, Share port) const {
  const auto ports = static_cast<double>(prober_.router().ports());
  return rate >= kNearlyAll * fraction(port) * ports * port_.full_rate();
}

void BacklogTest::on_tick(Time now) {
  if (backlog_.train && now - backlog_.train->ping.at > Timers::kMemory) cancel();
  const fabric::LinkSession& session = prober_.session();
  if (backlog_.train || session.unacknowledged_data_bytes() == 0) return;
  if (prober_.router().bytes_out_of_sight() == 0 || prober_.shares_network()) return;
  const Ping ping = prober_.ping(Ping::Way::around, now);
  const Ping before = std::exchange(last_tick_, ping);
  if (is_port_full(rate_of(ping.bytes_out - before.bytes_out, now - before.at), port_.share())) {
    return cancel();
  }
  const bool has_old_data = static_cast<std::int32_t>(before.packets - session.acknowledged()) > 0;
  if (has_old_data || backlog_.shortfall.has_begun() || now < finding_lapses_)
    prober_.ping_around_if_due(now);
}

std::optional<Evidence> BacklogTest::on_pong(const Pong& pong, Share expected, Time now) {
  if (pong.session != prober_.session().id() || prober_.shares_network()) return std::nullopt;
  if (backlog_.train) {
    const bool is_behind_train =
        pong.ping.way == Ping::Way::behind_train && pong.ping.at == backlog_.train->ping.at;
    if (is_behind_train) on_train_answered(pong, now);
    return std::nullopt;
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
  if (backlog_.dry_spells > kMostDrySpells || pong.ping.at - before->ping.at > Timers::kWorthAMap ||
      (!had_work && share >= kNearlyAll * fraction(expected)) ||
      is_port_full(traffic.in / traffic.seconds, prober_.ports().second)) {
    backlog_ = {.last = pong};
  } else if (had_work && now < finding_lapses_ && share < kNearlyAll * fraction(expected)) {
    finding_lapses_ = {};
    cancel();
    return finding_;
  } else if (had_work) {
    backlog_.slowest_answer = std::max(backlog_.slowest_answer, now - pong.ping.at);
    add(traffic, now - pong.ping.at < Timers::kPromptAnswer, expected, now);
    return Evidence{Evidence::Cause::slowness, share, port_.full_rate()};
  }
  return std::nullopt;
}

void BacklogTest::add(const Traffic& traffic, bool was_prompt, Share expected, Time now) {
  Traffic& all = backlog_.traffic;
  if (backlog_.shortfall.has_begun()) {
    all.add(traffic);
    if (was_prompt) backlog_.unqueued.add(traffic);
  }
  backlog_.shortfall.add(traffic.link / traffic.seconds / port_.full_rate(),
                         std::chrono::duration<double>(traffic.seconds), expected);
  if (!backlog_.shortfall.has_begun()) backlog_ = {.last = backlog_.last};
  if (!backlog_.shortfall.is_worth_a_map() || all.deliveries < kLeastDeliveries) return;
  if (now >= rests_until_ || all.link / all.seconds < excused_rate_ / 2) {
    send_train(kFirstTrainBytes, now);
  }
}

void BacklogTest::send_train(double bytes, Time now) {
  const std::vector<Route>& ways = prober_.ways_around();
  if (backlog_.way >= ways.size()) {
    rests_until_ = now + Timers::kMemory;
    excused_rate_ = backlog_.traffic.link / backlog_.traffic.seconds;
    return cancel();
  }
  backlog_.train = {prober_.ping(Ping::Way::behind_train, now), bytes,
                    static_cast<double>(prober_.session().unacknowledged_data_bytes())};
  send_padding(prober_.router(), ways[backlog_.way], bytes);
  send_probe(prober_.router(), backlog_.train->ping, ways[backlog_.way]);
}

void BacklogTest::on_train_answered(const Pong& pong, Time now) {
  const Train train = std::exchange(backlog_.train, std::nullopt).value_or(Train());
  const Traffic loaded = Traffic::between(std::exchange(backlog_.last, pong).value_or(pong), pong);
  const Traffic usual = backlog_.traffic;
  const double rate = usual.link / usual.seconds;
  const double last_bytes =
      std::clamp(std::max(usual.out, usual.in) / usual.seconds * seconds(Timers::kTrain),
                 kLastTrainBytes, kMostTrainBytes);
  const bool has_outrun_link = train.bytes >= kLastTrainBytes &&
                               train.bytes >= kFarFaster * rate * loaded.seconds &&
                               kClearRise * loaded.link >= rate * loaded.seconds;
  if (!has_outrun_link && train.bytes < last_bytes && now - train.ping.at < 2 * Timers::kTrain) {
    send_train(std::min(4 * train.bytes, last_bytes), now);
    return;
  }
  const double rate_out =
      rate_of(prober_.router().bytes_out() - train.ping.bytes_out, now - train.ping.at);
  const double rate_in = loaded.in / loaded.seconds;
  const auto have_ports_risen = [&](const Traffic& from, double out, double times) {
    return out >= times * from.out / from.seconds && rate_in >= times * from.in / from.seconds;
  };
  // A full port's count of acknowledgements may leap past its rate, and the job's traffic may rise
  // while the train hardly moves.
  const bool has_train_counted = train.bytes / loaded.seconds >=
                                 (kClearRise - 1) * std::max(usual.out, usual.in) / usual.seconds;
  const bool ports_had_room =
      has_outrun_link ||
      (has_train_counted &&
       have_ports_risen(usual, std::min(rate_out, port_.full_rate()), kClearRise));
  // Acknowledgements come in lumps behind a queue, so only what has arrived shows the sender's
  // room.
  const double arrived = std::min(rate_out, (train.bytes + loaded.link) / loaded.seconds);
  const Traffic unqueued = backlog_.unqueued;
  const bool was_seen_unqueued = unqueued.deliveries >= kLeastDeliveries;
  const bool were_ports_idle =
      was_seen_unqueued && have_ports_risen(unqueued, arrived, kRiseFromIdle);
  if (were_ports_idle || (ports_had_room && backlog_.slowest_answer < Timers::kPromptAnswer)) {
    port_.note_loaded(train.bytes / loaded.seconds, rate_out);
  }
  // If the link has sped up too, the rise shows only that some hardship has passed.
  const bool is_still_slow =
      loaded.link - rate * loaded.seconds < std::min(train.bytes / 4, train.backlog_bytes / 2);
  // One that crawls may deliver nothing during a train in any case.
  const bool has_yielded = rate * loaded.seconds - kFarFaster * loaded.link > kLongestPacket;
  const bool may_be_port = std::min(rate_out, rate_in) <
                           (has_yielded ? kNearlyAll : IntakeTest::kSlow) * port_.full_rate();
  const bool is_own_limit = (ports_had_room && !may_be_port) || were_ports_idle;
  if (is_own_limit && is_still_slow && port_.is_slow_for_a_link(rate)) {
    cancel();
    const bool is_second = now < std::exchange(suspected_until_, now + Timers::kMemory);
    if (!was_seen_unqueued && !is_second) return;
    backlog_.last = pong;
    backlog_.last->ping = prober_.ping(Ping::Way::around, now);
    finding_ = {Evidence::Cause::slowness, rate / port_.full_rate(), port_.full_rate(), true};
    finding_lapses_ = now + Timers::kMemory / 5;
    return;
  }
  ++backlog_.way;
  send_train(kFirstTrainBytes, now);
}

}  // namespace gridcast::membership
