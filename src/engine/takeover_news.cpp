#include "engine/takeover_news.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace gridcast::engine {

void tell_of_takeovers(const NodeContext& context, const membership::Decision& decision,
                       const Map& map) {
  const NodeId self = context.config.node;
  const std::optional<NodeId> home = map.holders().home_held_by(self);
  const bool takes_ranks = home && std::ranges::binary_search(decision.takers, self);
  if (takes_ranks)
    context.host.observe({membership::EventKind::took_ranks, decision.epoch, index(*home)});
  if (takes_ranks && home != self) {
    context.host.warn(fmt::format(
        "takes over {} from node {}; spares left: {}", context.ranks.describe_ranks_from(*home),
        index(context.ranks.holders().holder(*home)), map.idle_nodes().size()));
  }
  const std::vector<NodeId> unheld = map.unheld_homes();
  if (unheld.size() <= context.unheld_homes || self != map.live_nodes().front()) return;
  const std::size_t more = (unheld.size() - 1) * context.ranks.per_node();
  context.host.warn(
      fmt::format("no spare is left for {}{}, so calls wait until {} restarted",
                  context.ranks.describe_ranks_from(unheld.front()),
                  more == 0 ? "" : fmt::format(" and {} more", more),
                  more == 0 ? "a node is" : fmt::format("{} nodes are", unheld.size())));
}

}  // namespace gridcast::engine
