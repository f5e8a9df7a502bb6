#include "membership/machine_watch.hpp"

#include <utility>

#include "grid/paths.hpp"

namespace gridcast::membership {

void MachineWatch::on_heartbeat(Time now) {
  if (placement_.machines() < 3 || !map_.live(self_)) return;
  for (const Direction link : kDirections) tell_of_backlog(link, now);
  if (backlog_at_) watch_card(now - *backlog_at_, now);
}

void MachineWatch::tell_of_backlog(Direction link, Time now) {
  const std::optional<NodeId> far = map_.across(self_, link);
  if (!far || !placement_.separates(self_, *far) || !router_.wire().shares_network(link)) return;
  const std::uint64_t sent = router_.counters(link).data_bytes;
  const double rate = rate_of(sent - std::exchange(sent_[index(link)], sent), timeouts_.heartbeat);
  const auto waiting = static_cast<double>(router_.wire().unacknowledged_bytes_on(link));
  if (waiting < std::max(rate * seconds(timeouts_.late_answer()), kLongestPadding)) return;

  const std::size_t here = placement_.machine(self_);
  const std::size_t there = placement_.machine(*far);
  for (const auto& [machine, other] : {std::pair(here, there), {there, here}}) {
    const BacklogBetweenMachines backlog{static_cast<std::uint32_t>(other)};
    const Route& route = route_to_watcher(machine);
    route.empty() ? on_backlog(backlog, now) : send_probe(router_, backlog, route);
  }
}

const Route& MachineWatch::route_to_watcher(std::size_t machine) {
  const auto [known, is_new] = to_watchers_.try_emplace(machine);
  if (is_new) {
    const std::vector<NodeId> nodes = map_.live_nodes();
    const auto is_on_it = [&](NodeId node) { return placement_.machine(node) == machine; };
    known->second = Paths(map_, self_).route(*std::ranges::find_if(nodes, is_on_it));
  }
  return known->second;
}

void MachineWatch::on_backlog(const BacklogBetweenMachines& backlog, Time now) {
  backlog_at_ = now;
  other_machine_ = backlog.other_machine;
}

void MachineWatch::watch_card(Duration since_backlog, Time now) {
  std::shift_left(samples_.begin(), samples_.end(), 1);
  samples_.back() = router_.wire().sample_shared_network();
  const auto [less, more] = std::minmax(samples_.back()[0], samples_.back()[1]);
  // A rate counts once it has lasted for a while, since a burst follows every stall.
  const auto is_far_faster = [&](const InAndOut& sample) {
    return IntakeTest::kSlow * std::ranges::min(sample) > slow_rate_;
  };
  if (std::ranges::all_of(samples_, is_far_faster)) slow_rate_ = 0;
  if (since_backlog > Timers::kLongestBackOff) {
    backlog_at_.reset();
    slow_rate_ = 0;
  }
  const std::optional<Route> way = way_to_third_machine();
  if (slow_rate_ > 0 || !way) return;

  // The padding takes one link. An emulated one cannot load a card that carries several links'
  // rate, and would be held up for as long as it takes to send what that needs.
  constexpr double kMostEmulatedLinks = 2;
  double nominal = placement_.bytes_per_second(router_.speed());
  if (router_.emulated())
    nominal = std::min(nominal, kMostEmulatedLinks * router_.speed().bytes_per_second);
  // Either direction may be the full one, so padding must take both beyond the busier.
  const auto result = test_.on_heartbeat(
      {.rate = test_.wants_padding() ? less : more,
       .expected_rate = Placement::kUsableShare * nominal,
       .is_pressed = since_backlog < timeouts_.after_stall() &&
                     steady_rate() * seconds(timeouts_.heartbeat) > kLongestPadding,
       .time = timeouts_.heartbeat},
      now);
  if (result && result->is_slow) slow_rate_ = steady_rate();
  if (!test_.wants_padding()) return;
  // The padding is enough by itself, in case the job's own data ends meanwhile.
  constexpr double kPadding = 1.2 * kClearRise;
  send_padding(router_, there_and_back(*way),
               kPadding * test_.usual_rate() * seconds(timeouts_.heartbeat));
}

// A full card carries the same at every heartbeat, padding or not. What a starved machine carries
// jumps about. This gives the rate of a direction that has been steady, or 0.
double MachineWatch::steady_rate() const {
  constexpr double kAlike = 0.7;
  double steady = 0;
  for (std::size_t way = 0; way < samples_.front().size(); ++way) {
    const auto of_way = [way](const InAndOut& sample) { return sample[way]; };
    const auto [least, most] = std::ranges::minmax(samples_, {}, of_way);
    if (least[way] >= kAlike * most[way]) steady = std::max(steady, (least[way] + most[way]) / 2);
  }
  return steady;
}

std::optional<Route> MachineWatch::way_to_third_machine() const {
  for (const Direction side : kDirections) {
    std::size_t hops = 1;
    std::optional<NodeId> at = map_.across(self_, side);
    for (; at && *at != self_ && !placement_.separates(*at, self_); ++hops)
      at = map_.across(*at, side);
    if (at && *at != self_ && placement_.machine(*at) != other_machine_) return Route(side, hops);
  }
  return std::nullopt;
}

}  // namespace gridcast::membership
