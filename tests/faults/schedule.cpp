#include "schedule.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <ostream>

#include "blight.hpp"
#include "config/placement_text.hpp"
#include "config/spares_text.hpp"
#include "half_restarts.hpp"
#include "placements.hpp"
#include "plan/algorithm.hpp"
#include "relapses.hpp"
#include "replay_trial.hpp"
#include "saboteur.hpp"
#include "values.hpp"

namespace gridcast::faults {
namespace {

using sim::Random;
using namespace std::chrono_literals;

Shape draw_shape(std::uint64_t seed, Random& random) {
  const bool wrap = random.percent(60);
  if (seed >= kFirstCommunicatorSchedule) return {random.between(2, 6), random.between(3, 6), wrap};
  if (seed % 100 == 99) return {16, random.between(16, 18), wrap};
  const int longest = random.percent(25) ? 8 : 4;
  return {random.between(1, longest), random.between(1, longest), wrap};
}

Map draw_first_map(const Shape& shape, Random& random) {
  Map map(shape);
  for (int flaws = random.percent(25) ? random.between(1, 6) : 0; flaws > 0; --flaws) {
    Map worse = map;
    const NodeId node = node_id(random.below(shape.size()));
    const Direction direction = random.pick(kDirections);
    if (random.percent(50) && map.across(node, direction)) {
      worse.cut(node, direction);
    } else {
      worse.set_live(node, false);
    }
    if (worse.live_count() > 0 && worse.connected()) map = worse;
  }
  return map;
}

// `naive` is left out because its conflicts are its purpose.
std::map<Collective, std::string> draw_algorithms(Random& random) {
  std::map<Collective, std::string> algorithms;
  for (int number = 0; number <= static_cast<int>(Collective::halo); ++number) {
    const auto collective = static_cast<Collective>(number);
    std::vector<std::string_view> names = plan::algorithm_names(collective);
    std::erase(names, "naive");
    const std::uint64_t choice = random.next();
    if (random.percent(50) && !names.empty()) algorithms[collective] = names[choice % names.size()];
  }
  return algorithms;
}

// The client's calls are mostly too short for packed trees to win, so half the seeds ask for them.
void give_four_ports(sim::Setup& setup) {
  setup.forwarding = Forwarding::links;
  if (Random(setup.seed * 4).percent(50)) return;
  for (int number = 0; number < static_cast<int>(Collective::barrier); ++number)
    setup.algorithms[static_cast<Collective>(number)] = "link-packing";
}

sim::Setup draw_setup(std::uint64_t seed, Random& random, std::optional<Shape> shape = {}) {
  sim::Setup setup{
      .first_map = draw_first_map(shape ? *shape : draw_shape(seed, random), random),
      .ranks_per_node = random.pick(std::array{1U, 1U, 1U, 1U, 2U, 3U}),
      .emulated = random.percent(90),
      .speed = random.pick(std::array{LinkSpeed(), LinkSpeed{12.5e6}, LinkSpeed{2e6, 2us}}),
      .algorithms = draw_algorithms(random),
      .seed = seed,
      .jitter = random.pick(std::array<Duration, 4>{0us, 5us, 200us, 3ms}),
      .delay = random.pick(std::array<Duration, 4>{0us, 0us, 20us, 1ms})};
  // Drawn from a stream of its own, so that a seed's other draws do not depend on it.
  if (Random(~seed).percent(25)) {
    setup.forwarding = setup.emulated ? Forwarding::port : Forwarding::router;
  }
  if (std::getenv("FOUR_PORTS") != nullptr) give_four_ports(setup);
  setup.compresses = data_shrinks();
  setup.waits_for_cores = seed % 2 == 1;  // Coded packets then go in bundles.
  if (std::getenv("GUESSED_RATE") != nullptr) {
    setup.speed.is_guess = true;
    setup.measured_rate = [rate = setup.speed.bytes_per_second, noise = Random(~seed)]() mutable {
      return rate * static_cast<double>(1U << noise.below(6));
    };
  }
  setup.placement = draw_placement(seed, setup.first_map.shape(), setup.speed);
  setup.shares_plans = setup.first_map.live_count() > 16;
  if (setup.first_map.live_count() > 64) setup.ranks_per_node = 1;
  // Heartbeats through the two long waits would otherwise take most of a campaign's time.
  setup.timeouts.isolation = 30s;
  if (random.percent(95)) {
    setup.timeouts.isolation = 8s;
    setup.timeouts.start = 20s;
  }
  if (seed >= kFirstCommunicatorSchedule) {
    setup.shares_plans = false;
    setup.merges_wake_ups = true;
    setup.emulated = random.percent(65);
  }
  return setup;
}

// A few links are slow throughout, so that most communicators are made under a map with rates.
void wear_from_the_start(Trial& trial, const sim::Setup& setup, Random random) {
  const std::vector<NodeId> nodes = setup.first_map.live_nodes();
  for (int spots = random.between(0, 4); spots > 0; --spots) {
    const NodeId node = random.pick(nodes);
    const double share = random.pick(std::array{0.05, 0.2, 0.5});
    const std::optional<NodeId> other = setup.first_map.across(node, random.pick(kDirections));
    if (!setup.emulated && random.percent(20)) {
      trial.slow_port(node, 0.4, 0.4);
    } else if (other) {
      trial.slow({node, *other}, share, std::nullopt);
    }
  }
}

std::string describe(const sim::Setup& setup) {
  std::vector<std::string> algorithms;
  for (const auto& [collective, algorithm] : setup.algorithms) {
    algorithms.push_back(fmt::format("{}={}", name(collective), algorithm));
  }
  return fmt::format(
      "{} with {} live and {} cut, {} ranks a node, emulated {}, {} ports, forwarding {}, {} B/s, "
      "placement {} at {} B/s, jitter {} ns, delay {} ns, {}\n",
      setup.first_map.shape().describe(), setup.first_map.live_count(),
      setup.first_map.cuts().size(), setup.ranks_per_node, setup.emulated,
      ports_of(setup.forwarding), name(setup.forwarding), setup.speed.bytes_per_second,
      config::placement_text(setup.placement, setup.first_map.shape()),
      setup.placement.bytes_per_second(setup.speed), setup.jitter.count(), setup.delay.count(),
      fmt::join(algorithms, " "));
}

void add(Verdict& verdict, const Verdict& more) {
  verdict.complaints.insert(verdict.complaints.end(), more.complaints.begin(),
                            more.complaints.end());
  verdict.tally["results_compared_with_a_run_without_faults"] =
      more.tally.at("results_compared_with_earlier_bits");
}

Verdict run_recurring_faults(std::uint64_t seed, std::ostream* story, Duration planning_step) {
  Random random(seed);
  sim::Setup setup = draw_setup(seed, random);
  setup.planning_step = planning_step;
  setup.shares_plans = true;
  setup.timeouts.isolation = 30s;
  setup.timeouts.start = 120s;
  if (story) *story << describe(setup);
  Trial trial(setup, ClientScript(seed, 2 << 10, Twists::some), story);
  trial.rest_at_least(500ms);
  Relapses relapses(trial, setup.first_map, random.next());
  Verdict verdict = trial.run();
  relapses.judge(verdict);
  return verdict;
}

Verdict run_half_restarts(std::uint64_t seed, std::ostream* story, Duration planning_step) {
  Random random(seed);
  sim::Setup setup;
  do {
    setup = draw_setup(seed % kFirstLinkSchedule / 100 * 100, random);  // For the smallest grids.
  } while (setup.first_map.live_count() % 2 != 0 || setup.first_map.live_count() > 24);
  setup.seed = seed;
  setup.planning_step = planning_step;
  setup.timeouts.isolation = 20s;
  setup.timeouts.start = 20s;
  if (seed >= kFirstLowerHalfSchedule) setup.casting_votes = std::make_shared<CastingVotes>();
  if (story) *story << describe(setup);
  const Communicators communicators = random.percent(15) ? Communicators::many : Communicators::few;
  Trial trial(setup, ClientScript(seed, 8 << 10, Twists::some, communicators), story);
  HalfRestarts restarts(trial, setup, random.next());
  Verdict verdict = trial.run();
  restarts.judge(verdict);
  return verdict;
}

Verdict run_blight(std::uint64_t seed, std::ostream* story) {
  Random random(seed);
  const int rows = random.pick(std::array{3, 4, 8, 12, 12, 16});
  const Shape shape{rows, random.between(130, 200) / rows, random.percent(70)};
  sim::Setup setup = draw_setup(seed, random, shape);
  setup.speed = {random.pick(std::array{250e3, 1.25e6})};
  setup.placement = draw_placement(seed, shape, setup.speed);
  setup.planning_step = random.pick(std::array<Duration, 3>{0ns, 100ns, 5us});
  setup.shares_plans = true;
  setup.timeouts.isolation = 30s;
  setup.timeouts.start = 120s;
  if (story) *story << describe(setup);
  Trial trial(setup, ClientScript(seed, Blight::kMostBytes, Twists::some), story);
  trial.rest_at_least(500ms);
  Blight blight(trial, setup, random.next());
  Verdict verdict = trial.run();
  blight.judge(verdict);
  return verdict;
}

// The port is slow inward, outward or both ways. It may heal, and one of its links may be slow too.
void wear_a_port(Trial& trial, const Map& map, Random random) {
  constexpr Duration kBusyFor = 12s;
  const NodeId node = random.pick(map.live_nodes());
  const double share = random.pick(std::array{0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.7});
  const auto [inward, outward] = random.pick(
      std::array{std::pair(share, 1.0), std::pair(1.0, share), std::pair(share, share)});
  trial.later(random.up_to(2s),
              [&trial, node, in = inward, out = outward] { trial.slow_port(node, in, out); });
  if (random.percent(25)) {
    trial.later(2s + random.up_to(kBusyFor), [&trial, node] { trial.slow_port(node, 1, 1); });
  }
  const std::optional<NodeId> other = map.across(node, random.pick(kDirections));
  if (other && random.percent(25)) {
    const double of_link = share * random.pick(std::array{0.1, 0.4, 1.0});
    trial.later(random.up_to(4s), [=, &trial] {
      trial.slow({node, *other}, of_link, std::nullopt);
    });
  }
  for (Duration wait{}; wait < kBusyFor; wait += 100ms) trial.later(wait, [&] { trial.hurry(); });
}

Verdict run_slow_port(std::uint64_t seed, std::ostream* story, Duration planning_step) {
  Random random(seed);
  const Shape shape{random.between(2, 4), random.between(3, 4), random.percent(50)};
  const LinkSpeed real{random.pick(std::array{1e6, 2e6})};
  const sim::Setup setup{.first_map = draw_first_map(shape, random),
                         .emulated = false,
                         .speed = {real.bytes_per_second * random.pick(std::array{1, 1, 1, 10})},
                         .real_speed = real,
                         .algorithms = draw_algorithms(random),
                         .planning_step = planning_step,
                         .merges_wake_ups = random.percent(50),
                         .seed = seed,
                         .jitter = random.pick(std::array<Duration, 4>{0us, 200us, 3ms, 20ms}),
                         .delay = random.pick(std::array<Duration, 5>{0us, 0us, 1ms, 20ms, 120ms})};
  if (story) *story << describe(setup);
  Trial trial(setup, ClientScript(seed, 1 << 20, Twists::some), story);
  trial.expect_fault();
  trial.on_start([&] {
    wear_a_port(trial, setup.first_map, Random(random.next()));
    trial.fault_done();
  });
  return trial.run();
}

// With other timing. It must give the bits that `trial` did.
Verdict run_without_faults(Trial& trial, sim::Setup setup, const ClientScript& script,
                           std::uint64_t seed, std::ostream* story) {
  setup.seed = seed;
  Trial twin(setup, script, story);
  twin.checker().expect_bits_of(trial.checker());
  twin.run_at_least(trial.phases());
  return twin.run();
}

// The last column, the last row, or some anywhere. They are under half of the nodes.
Holders draw_spares(const Shape& shape, Random& random) {
  const std::size_t kind = random.below(4);
  std::vector<NodeId> spares;
  for (const NodeId node : Map(shape).live_nodes()) {
    if (kind < 2 && shape.column(node) == shape.columns - 1) spares.push_back(node);
    if (kind == 2 && shape.rows > 2 && shape.row(node) == shape.rows - 1) spares.push_back(node);
  }
  for (std::size_t more = spares.empty() ? 1 + random.below(shape.size() / 3) : 0; more > 0;
       --more) {
    spares.push_back(node_id(random.below(shape.size())));
  }
  return Holders(spares);
}

Verdict run_with_spares(std::uint64_t seed, std::ostream* story, Duration planning_step,
                        Batches batches = Batches::none, bool has_messages = false) {
  Random random(seed);
  const int longest = random.percent(20) ? 7 : 4;
  const Shape shape{random.between(1, longest), random.between(3, longest + 1), random.percent(60)};
  sim::Setup setup = draw_setup(seed, random, shape);
  setup.planning_step = planning_step;
  const Holders spares = draw_spares(shape, random);
  if (setup.first_map.dead_nodes().size() > spares.spares().size()) setup.first_map = Map(shape);
  setup.first_map.set_holders(spares);
  if (story) *story << describe(setup) << "spares " << config::spares_text(spares, shape) << '\n';
  const std::size_t all_bytes = random.pick(std::array{32 << 10, 256 << 10, 2 << 20});
  const std::size_t most_bytes = std::max<std::size_t>(all_bytes / setup.ranks().size(), 1 << 10);
  ClientScript script(seed, most_bytes, Twists::some,
                      random.percent(30) ? Communicators::many : Communicators::few,
                      seed % 4 == 0 ? Exchanges::most : Exchanges::none, batches);
  if (has_messages) script.add_messages();
  std::optional<LinkFocus> focus;
  if (random.percent(20)) focus = {setup.speed.transmission(most_bytes)};

  Trial trial(setup, script, story);
  const Malice malice = random.percent(85) ? Malice::minority : Malice::unbounded;
  Saboteur saboteur(trial, setup.first_map, malice, random.next(), focus);
  Verdict verdict = trial.run();
  if (verdict.complaints.empty())
    add(verdict, run_without_faults(trial, setup, script, random.next(), story));
  return verdict;
}

Verdict run_sabotage(std::uint64_t seed, std::ostream* story, Duration planning_step,
                     Exchanges exchanges, Batches batches = Batches::none,
                     bool has_messages = false) {
  Random random(seed);
  sim::Setup setup = draw_setup(seed, random);
  setup.planning_step = planning_step;
  if (story) *story << describe(setup);
  const std::size_t ranks = setup.first_map.shape().size() * setup.ranks_per_node;
  const bool on_links = seed >= kFirstLinkSchedule;
  std::size_t all_bytes = random.percent(1)
                              ? 32 << 20
                              : random.pick(std::array{32 << 10, 256 << 10, 256 << 10, 2 << 20});
  if (on_links)
    all_bytes = std::max<std::size_t>(all_bytes, random.pick(std::array{1, 2, 4}) << 20);
  const std::size_t most_bytes = std::max<std::size_t>(all_bytes / ranks, 1 << 10);
  const bool on_communicators = seed >= kFirstCommunicatorSchedule;
  ClientScript script(seed, most_bytes, Twists::some,
                      on_communicators ? Communicators::many : Communicators::few, exchanges,
                      batches);
  if (has_messages) script.add_messages();
  Malice malice = random.pick(std::array{Malice::harmless, Malice::minority, Malice::minority,
                                         Malice::minority, Malice::unbounded});
  if (on_links && random.percent(30)) malice = Malice::harmless;
  std::optional<LinkFocus> focus;
  if (on_links) focus = {setup.speed.transmission(most_bytes), on_communicators};

  Trial trial(setup, script, story);
  Saboteur saboteur(trial, setup.first_map, malice, random.next(), focus);
  if (on_communicators) wear_from_the_start(trial, setup, Random(random.next()));
  Verdict verdict = trial.run();
  for (const auto& [point, count] : saboteur.points_struck())
    verdict.tally["struck_at." + point] = count;
  verdict.tally[setup.first_map.shape().size() < 256 ? "runs.up_to_8x8" : "runs.from_16x16"] = 1;
  if (setup.placement.machines() > 1) verdict.tally["runs.on_several_machines"] = 1;
  if (malice != Malice::harmless || !verdict.complaints.empty()) return verdict;

  add(verdict, run_without_faults(trial, setup, script, random.next(), story));
  return verdict;
}

}  // namespace

Verdict run_schedule(std::uint64_t seed, std::ostream* story, Duration planning_step) {
  if (seed - kFirstBlightSchedule < 1'000'000'000) return run_blight(seed, story);
  if (seed - kFirstReplaySchedule < 1'000'000'000) return run_replays(seed, story);
  if (const std::uint64_t place = seed - kFirstExchangeSchedule; place < 1'000'000'000)
    return run_sabotage(place % 3 * kFirstLinkSchedule + place, story, planning_step,
                        Exchanges::most);
  if (const std::uint64_t place = seed - kFirstBatchSchedule; place < 1'000'000'000) {
    if (place % 4 == 3) return run_with_spares(place / 4, story, planning_step, Batches::most);
    return run_sabotage(place % 4 * kFirstLinkSchedule + place, story, planning_step,
                        place % 3 == 0 ? Exchanges::most : Exchanges::none, Batches::most);
  }
  if (const std::uint64_t place = seed - kFirstMessageSchedule; place < 1'000'000'000) {
    if (place % 5 == 4) return run_replays(place, story, true);
    const Batches batches = place % 7 == 0 ? Batches::most : Batches::none;
    if (place % 8 >= 6) return run_with_spares(place, story, planning_step, batches, true);
    const std::uint64_t kind = std::array{0, 0, 0, 1, 1, 2}.at(place % 8);
    return run_sabotage(kind * kFirstLinkSchedule + place, story, planning_step, Exchanges::none,
                        batches, true);
  }
  if (seed - kFirstSpareSchedule < 1'000'000'000)
    return run_with_spares(seed, story, planning_step);
  if (seed >= kFirstHalfSchedule) return run_half_restarts(seed, story, planning_step);
  if (seed >= kFirstPortSchedule) return run_slow_port(seed, story, planning_step);
  if (seed >= kFirstRecurringSchedule) return run_recurring_faults(seed, story, planning_step);
  return run_sabotage(seed, story, planning_step, Exchanges::none);
}

}  // namespace gridcast::faults
