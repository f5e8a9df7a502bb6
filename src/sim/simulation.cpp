#include "sim/simulation.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/invariant.hpp"
#include "sim/huge_heap.hpp"
#include "sim/incarnation.hpp"
#include "sim/parallel_wakes.hpp"

namespace gridcast::sim {
namespace {

// Far more than any real burst: a job that takes this many steps in no time is spinning.
constexpr std::uint64_t kMostStepsAtOnce = 100'000;
constexpr std::size_t kMostNodesDescribed = 64;
// Fewer stay in the cache, and lose more than they gain by what is done for those that do not.
constexpr std::size_t kLeastColdNodes = 200;

bool can_use_threads(const Setup& setup) {
  return setup.threads > 1 && setup.speed.latency > Duration{} && setup.jitter == Duration{} &&
         setup.planning_step == Duration{} && setup.noise.stolen_share == 0 && !setup.tamper &&
         !setup.casting_votes && !setup.measured_rate;
}

std::string describe(const engine::Status& status) {
  std::string text = fmt::format(
      "\n  node {}: epoch {}{}{}", index(status.node), static_cast<std::uint32_t>(status.epoch),
      status.member ? "" : ", no member", status.recovering ? ", recovering" : "");
  for (const auto& neighbour : status.neighbours) {
    if (!neighbour.up) text += fmt::format(", link to {} down", index(neighbour.node));
  }
  for (const auto& open : status.communicators) {
    if (!open.collective) continue;
    text += fmt::format("; {} {} ({} {}{}{}) not called by {}", open.name, open.sequence,
                        name(*open.collective), open.algorithm, open.matched ? ", matched" : "",
                        open.delivered ? ", delivered" : "", open.not_called);
  }
  return text;
}

}  // namespace

class Simulation::World {
 public:
  World(Setup setup, RankProgram program)
      : context(std::move(setup), std::move(program)),
        nodes(context.setup.first_map.shape().size()) {
    const Setup& given = context.setup;
    if (nodes.size() >= kLeastColdNodes || can_use_threads(given))
      context.working_sets.resize(nodes.size());
    if (can_use_threads(given)) {
      const Shape& shape = given.first_map.shape();
      threads.emplace(std::min<std::size_t>(given.threads, shape.rows), shape, given.speed.latency,
                      context.clock, context.working_sets,
                      [this](NodeId node) { nodes[index(node)]->wake(); });
    }
    for (const NodeId node : context.setup.first_map.live_nodes()) {
      nodes[index(node)] = std::make_shared<Incarnation>(context, node, 0);
    }
  }

  // Asks for what the next node will need, so that it comes while this one works.
  void wake(NodeId node) {
    if (threads && threads->catch_up(node)) return;
    if (!context.working_sets.empty()) {
      const auto [next, after_next] = context.clock.upcoming();
      context.working_sets[index(after_next)].prefetch_list();
      __builtin_prefetch(&nodes[index(next)]);
      context.next_set().expect(context.working_sets[index(next)]);
    }
    nodes[index(node)]->wake();
  }

  // Returns whether threads have woken the nodes that were due next.
  bool use_threads(Time limit) {
    constexpr int kFewestWindows = 4;  // That are worth handing the alarms over.
    Clock& clock = context.clock;
    if (!threads || !clock.is_calm() || !context.network.is_local()) return false;
    const Time end = std::min(clock.next_action(), limit);
    if (end - clock.next() < kFewestWindows * context.setup.speed.latency) return false;
    threads->run_until(end);
    return true;
  }

  void kill(NodeId node, Presence afterwards) {
    if (nodes[index(node)] && !nodes[index(node)]->killed()) nodes[index(node)]->kill(afterwards);
  }

  void keep_flapping(Link link, const std::weak_ptr<Duration>& period) {
    if (period.expired()) return;
    context.network.abort(link);
    context.clock.at(context.clock.now() + *period.lock(),
                     [this, link, period] { keep_flapping(link, period); });
  }

  std::string describe_hang(std::string_view how) const {
    const std::chrono::duration<double> since = context.last_progress - kStart;
    std::string text = fmt::format("{}: the last call finished at {:.6f} s", how, since.count());
    std::size_t described = 0;
    for (const auto& node : nodes) {
      const std::optional<engine::Status> status = node ? node->status() : std::nullopt;
      if (status && ++described <= kMostNodesDescribed) text += describe(*status);
    }
    return text;
  }

  SimContext context;
  std::vector<std::shared_ptr<Incarnation>> nodes;
  std::vector<std::shared_ptr<Incarnation>> replaced;  // Until the present step is over.
  std::map<Link, std::shared_ptr<Duration>> flapping;  // Each goes on while its period is here.
  bool stopped = false;
  std::optional<ParallelWakes> threads;
  std::function<Duration(Time since)> time_needed = [](Time /*since*/) { return Duration(); };
};

Simulation::Simulation(Setup setup, RankProgram program)
    : world_(std::make_unique<World>(std::move(setup), std::move(program))) {}

Simulation::~Simulation() = default;

std::optional<std::string> Simulation::run() {
  SimContext& context = world_->context;
  std::uint64_t steps_at_once = 0;
  while (context.running_ranks > 0 && !context.complaint && !world_->stopped) {
    const Time next = context.clock.next();
    const Time limit = context.last_progress + context.setup.patience;
    if (next > limit && next > limit + world_->time_needed(context.last_progress))
      return world_->describe_hang("hung");
    steps_at_once = next == now() ? steps_at_once + 1 : 0;
    if (steps_at_once > kMostStepsAtOnce + 1000 * world_->nodes.size())
      return world_->describe_hang("spinning");
    if (!context.working_sets.empty()) keep_heap_in_huge_pages(context.setup.threads);
    if (world_->use_threads(limit)) continue;
    if (const std::optional<NodeId> node = context.clock.step()) world_->wake(*node);
    if (context.clock.is_spoilt()) throw RanAhead();
    world_->replaced.clear();
  }
  return context.complaint;
}

void Simulation::extend_patience(std::function<Duration(Time since)> needed) {
  world_->time_needed = std::move(needed);
}

void Simulation::stop() { world_->stopped = true; }

Time Simulation::now() const { return world_->context.clock.now(); }

void Simulation::after(Duration wait, std::function<void()> action) {
  world_->context.clock.at(now() + wait, std::move(action));
}

void Simulation::observe(Observer observer) {
  world_->context.observers.push_back(std::move(observer));
}

void Simulation::kill(NodeId node) { world_->kill(node, Presence::refusing); }

void Simulation::kill_after(NodeId node, std::size_t packets) {
  const std::shared_ptr<Incarnation>& victim = world_->nodes[index(node)];
  if (!victim) return;
  victim->limit_packets(packets);
  after(world_->context.setup.jitter + Duration(1), [this, node, same = std::weak_ptr(victim)] {
    if (!same.expired()) kill(node);
  });
}

void Simulation::power_off(NodeId node) { world_->kill(node, Presence::silent); }

void Simulation::restart(NodeId node) {
  std::shared_ptr<Incarnation>& present = world_->nodes[index(node)];
  if (!present) return;
  kill(node);
  world_->replaced.push_back(present);
  present = std::make_shared<Incarnation>(world_->context, node, present->incarnation() + 1);
}

void Simulation::pause(NodeId node, Duration duration) {
  const std::shared_ptr<Incarnation>& sleeper = world_->nodes[index(node)];
  if (!sleeper || sleeper->killed()) return;
  Clock& clock = world_->context.clock;
  clock.hold(node, std::max(clock.held_until(node), now() + duration));
  // What it passes on when it wakes is overdue, so no threads may be at work then.
  if (world_->threads) after(duration, [&clock] { clock.expect_unrest({}); });
}

void Simulation::cut(Link link, bool one_way) {
  world_->context.network.set_cut(link, true);
  if (!one_way) world_->context.network.set_cut({link.second, link.first}, true);
}

void Simulation::heal(Link link) {
  world_->context.network.set_cut(link, false);
  world_->context.network.set_cut({link.second, link.first}, false);
  world_->flapping.erase(std::minmax(link.first, link.second));
  corrupt(link, 0);
  slow(link, 1);
}

void Simulation::reset(Link link) { world_->context.network.reset(link); }

void Simulation::abort(Link link) { world_->context.network.abort(link); }

void Simulation::flap(Link link, Duration period) {
  const auto chain = std::make_shared<Duration>(period);
  world_->flapping[std::minmax(link.first, link.second)] = chain;
  world_->keep_flapping(link, chain);
}

void Simulation::corrupt(Link link, double share) {
  for (const Link& way : {link, Link(link.second, link.first)}) {
    world_->context.network.set_damaged_share(way, share);
  }
}

void Simulation::slow(Link link, double share) {
  GRIDCAST_ASSERT(share > 0);
  for (const Link& way : {link, Link(link.second, link.first)}) {
    world_->context.network.set_bandwidth_share(way, share);
    if (const auto& sender = world_->nodes[index(way.first)]) sender->set_link_speeds();
  }
}

void Simulation::slow_port(NodeId node, double inward, double outward) {
  GRIDCAST_ASSERT(inward > 0 && outward > 0);
  if (!world_->context.setup.emulated)
    return world_->context.network.set_port_shares(node, inward, outward);
  GRIDCAST_ASSERT(inward == outward);
  world_->context.port_shares[node] = inward;
  if (const auto& slowed = world_->nodes[index(node)]) slowed->set_link_speeds();
}

void Simulation::retire(NodeId node) {
  if (const auto& present = world_->nodes[index(node)])
    present->command(0, engine::NodeRequest::retire_in_next_save);
}

void Simulation::stall(Link link, Duration duration) {
  for (const Link& way : {link, Link(link.second, link.first)}) {
    Time& until = world_->context.network.condition(way).stalled_until;
    until = std::max(until, now() + duration);
  }
}

void Simulation::stall_connection(Link link, Duration duration) {
  world_->context.network.stall_connection(link, now() + duration);
}

std::optional<engine::Status> Simulation::status(NodeId node) const {
  world_->context.clock.require_turn();
  const std::shared_ptr<Incarnation>& present = world_->nodes[index(node)];
  return present ? present->status() : std::nullopt;
}

std::size_t Simulation::unacknowledged_bytes(Link one_way) const {
  const Shape& shape = world_->context.setup.first_map.shape();
  const std::optional<Direction> direction = shape.direction(one_way.first, one_way.second);
  return direction ? world_->context.network.unacknowledged_bytes(one_way.first, *direction) : 0;
}

std::uint64_t Simulation::packets_carried() const {
  return world_->context.network.packets_carried();
}

}  // namespace gridcast::sim
