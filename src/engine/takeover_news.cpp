#include "engine/takeover_news.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace gridcast::engine {

std::vector<NodeId> awaited_homes(const NodeConfig& config, const Map& map) {
  if (config.keeps_checkpoints && !map.holders().has_spares()) return map.dead_nodes();
  return map.unheld_homes();
}

std::string why_calls_wait(const NodeContext& context, const Map& map) {
  const std::vector<NodeId> unheld = awaited_homes(context.config, map);
  const std::size_t idle = map.idle_nodes().size();
  if (unheld.size() <= idle) return {};
  const std::size_t lacking = unheld.size() - idle;
  const std::size_t more = (lacking - 1) * context.ranks.per_node();
  return fmt::format("no spare is left for {}{}, so calls wait until {} restarted{}",
                     context.ranks.describe_ranks_from(unheld[idle]),
                     more == 0 ? "" : fmt::format(" and {} more", more),
                     more == 0 ? "a node is" : fmt::format("{} nodes are", lacking),
                     idle == 0 ? "" : ". The spares take the other lost ranks only then");
}

namespace {

NewEra places_on(const Map& map, const NodeContext& context, Era era) {
  const NodeConfig& config = context.config;
  NewEra news{
      .number = era, .moves = map.holders().moves(), .dead = map.dead_nodes(), .cuts = map.cuts()};
  const Placement& machines = config.machines.is_known() ? config.machines : config.placement;
  for (std::size_t node = 0; node < map.shape().size(); ++node) {
    news.machines.push_back(static_cast<std::uint16_t>(machines.machine(node_id(node))));
    news.planned_machines.push_back(
        static_cast<std::uint16_t>(config.placement.machine(node_id(node))));
  }
  news.ports = static_cast<std::uint8_t>(ports_of(config.forwarding));
  news.has_every_rank = awaited_homes(config, map).empty();
  news.entrusted = context.heard.entrusted();
  return news;
}

void tell_ranks(const NodeContext& context, const auto& news) {
  for (Slot slot = 0; slot < context.config.ranks_per_node; ++slot) context.host.notify(slot, news);
}

// A newcomer knows only of the time since it came.
void tell_how_far_behind(const NodeContext& context, const Map& map, std::uint32_t when) {
  const auto founder = [&](NodeId node) { return map.holders().home_held_by(node) == node; };
  const std::vector<NodeId> nodes = map.live_nodes();
  const auto speaker = std::ranges::find_if(nodes, founder);
  if (speaker == nodes.end() || *speaker != context.config.node) return;
  const Duration behind = context.checkpoint_clock.most_behind(context.now).value_or(Duration());
  context.host.observe({EventKind::behind, context.epoch, 0,
                        static_cast<std::uint64_t>(behind / std::chrono::milliseconds(1)), when});
}

}  // namespace

void tell_ranks_of_era(const NodeContext& context, Era era, const Map& map, bool mends) {
  if (!context.config.keeps_checkpoints) return;
  NewEra news = places_on(map, context, era);
  news.mends = mends;
  tell_ranks(context, news);
}

void tell_ranks_of_replay(const NodeContext& context, const Opened& world,
                          const membership::Decision& decision, const Map& map) {
  std::vector<Rank> taken_over;
  for (const NodeId taker : decision.takers) {
    for (Slot slot = 0; slot < context.config.ranks_per_node; ++slot)
      taken_over.push_back(context.ranks.rank_of({taker, slot}).value());
  }
  std::ranges::sort(taken_over);
  const bool is_home = map.holders().home_held_by(context.config.node) == context.config.node;
  tell_ranks(context,
             TakeoverNews{.replay = context.replay,
                          .next = world.next,
                          .successes = world.successes,
                          .since = context.heard.since(),
                          .images_from = is_home ? context.heard.call_of_images() : std::nullopt,
                          .taken_over = RankList(taken_over),
                          .places = places_on(map, context, context.era)});
}

void tell_why_not_replayed(NodeContext& context, const Map& map, std::string_view why) {
  const Duration age = context.checkpoint_clock.age(context.now).value_or(Duration());
  context.replay_log.on_going_back(
      context.now, age, std::string(why.empty() ? "no timestep was declared replayable" : why));
  if (why.empty()) return;
  context.host.remark(fmt::format("went back to the checkpoint, since {}", why));
  if (context.config.node == map.live_nodes().front())
    context.host.warn(fmt::format("all ranks go back to the checkpoint, since {}", why));
}

void note_checkpoint(NodeContext& context, const Map& map) {
  context.host.checkpoint_confirmed();
  if (context.checkpoint_clock.on_checkpoint(context.now)) tell_how_far_behind(context, map, 0);
}

void note_timestep(NodeContext& context, const Map& map, const TimestepBegun& begun) {
  if (context.checkpoint_clock.on_timestep(begun.behind, begun.window, context.now))
    tell_how_far_behind(context, map, kAtATimestep);
}

void tell_of_takeovers(const NodeContext& context, const membership::Decision& decision,
                       const Map& map) {
  const NodeId self = context.config.node;
  const std::optional<NodeId> home = map.holders().home_held_by(self);
  const bool takes_ranks = home && std::ranges::binary_search(decision.takers, self);
  if (takes_ranks) context.host.observe({EventKind::took_ranks, decision.epoch, index(*home)});
  if (takes_ranks && home != self) {
    context.host.warn(fmt::format(
        "takes over {} from node {}; spares left: {}", context.ranks.describe_ranks_from(*home),
        index(context.ranks.holders().holder(*home)), map.idle_nodes().size()));
  }
  if (awaited_homes(context.config, map).size() > context.unheld_homes &&
      self == map.live_nodes().front())
    context.host.warn(why_calls_wait(context, map));
}

}  // namespace gridcast::engine
