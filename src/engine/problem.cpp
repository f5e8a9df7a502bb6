#include "engine/problem.hpp"

#include <algorithm>
#include <numeric>

#include "engine/roles.hpp"
#include "plan/exchange/halo.hpp"

namespace gridcast::engine {
namespace {

constexpr std::size_t kLayoutsKept = 4;

bool has_same_blocks(const CollectiveArgs& one, const CollectiveArgs& other) {
  const auto key = [](const CollectiveArgs& call) {
    return std::tie(call.collective, call.element, call.root, call.count, call.counts);
  };
  return key(one) == key(other);
}

CallLayout lay_out(const CollectiveArgs& call, const RankMap& rank_map) {
  const std::size_t ranks = rank_map.world_ranks.size();
  CallLayout layout{.call = {.collective = call.collective,
                             .element = call.element,
                             .root = call.root,
                             .count = call.count,
                             .counts = call.counts},
                    .is_heard = is_heard(call),
                    .problem = std::make_shared<plan::Problem>(problem_of(call, rank_map)),
                    .offsets = std::vector<std::size_t>(ranks + 1),
                    .places = std::vector<std::size_t>(ranks)};
  for (std::size_t rank = 0; rank < ranks; ++rank)
    layout.offsets[rank + 1] = layout.offsets[rank] + block_bytes(call, static_cast<Rank>(rank));
  std::size_t place = 0;
  for (const Rank rank : rank_map.by_node) {
    layout.places[rank] = place;
    place += block_bytes(call, rank);
  }
  return layout;
}

}  // namespace

bool is_heard(const CollectiveArgs& call) {
  if (!call.deliveries.empty()) return true;
  return call.recorded && plan::can_be_heard(call.collective) &&
         call.communicator == CommunicatorId::world && !call.recorded->is_kept_by_ranks &&
         call.refusal.empty() &&
         (call.counts.empty() ? call.count > 0 : std::ranges::max(call.counts) > 0);
}

bool is_always_a_fence(const CollectiveArgs& call) {
  return call.collective == Collective::batch || call.collective == Collective::barrier ||
         is_heard(call) || (call.recorded && call.op == Op::custom);
}

plan::Problem problem_of(const CollectiveArgs& call, const RankMap& rank_map) {
  if (call.collective == Collective::halo)
    return problem_of(call, rank_map.halo_trades(), rank_map.table.per_node());
  plan::Problem problem{
      .collective = call.collective == Collective::split ? Collective::allgather : call.collective,
      .element = reduces(call.collective) ? call.element : std::gcd(call.element, 8U),
      .root = has_root(call.collective) ? rank_map.node_of(call.root) : rank_map.nodes().front()};
  if (is_heard(call)) {
    for (const plan::Leaf& listener : rank_map.listeners())
      problem.listeners.push_back(listener.node);
  }
  if (!has_blocks(problem.collective)) {
    problem.is_in_batch = call.place && call.collective == Collective::allreduce;
    problem.is_custom = call.op == Op::custom && call.collective == Collective::allreduce;
    problem.bytes = call.count * call.element;
    return problem;
  }
  std::optional<Rank> last_home;  // By its number, which unlike its node takes no search.
  for (const Rank rank : rank_map.by_node) {
    const Rank home = rank_map.world_ranks[rank] / static_cast<Rank>(rank_map.table.per_node());
    if (std::exchange(last_home, home) != home) problem.blocks.push_back({problem.bytes, 0});
    problem.blocks.back().size += block_bytes(call, rank);
    problem.bytes = problem.blocks.back().end();
  }
  return problem;
}

std::shared_ptr<const CallLayout> layout_of(const CollectiveArgs& call, const RankMap& rank_map) {
  const std::scoped_lock lock(rank_map.first_use);
  auto& recent = rank_map.recent_layouts;
  auto found = std::ranges::find_if(recent, [&](const auto& layout) {
    return has_same_blocks(layout->call, call) && layout->is_heard == is_heard(call);
  });
  if (found == recent.end()) {
    if (recent.size() == kLayoutsKept) recent.pop_back();
    found = recent.insert(recent.end(), std::make_shared<CallLayout>(lay_out(call, rank_map)));
  }
  std::rotate(recent.begin(), found, found + 1);
  return recent.front();
}

plan::Problem problem_of(const CollectiveArgs& call, std::shared_ptr<const plan::Trades> trades,
                         std::size_t local_ranks) {
  const std::size_t element = std::gcd(call.element, 8U);
  if (call.collective == Collective::halo)
    return plan::halo_problem(std::move(trades), local_ranks * call.count * call.element, element);
  const std::size_t bytes = trades->most_elements * call.element;
  return {.collective = call.collective,
          .bytes = bytes,
          .element = element,
          .trades = std::move(trades),
          .unit = call.element};
}

}  // namespace gridcast::engine
