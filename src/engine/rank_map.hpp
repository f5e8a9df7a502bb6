// Where a communicator's ranks sit on one map, and all that follows from it on every node alike.
#pragma once

#include <functional>
#include <mutex>

#include "engine/node.hpp"
#include "plan/commit_trees.hpp"
#include "plan/planner.hpp"

namespace gridcast::engine {

struct CallLayout;

struct RankMap {
  RankMap(const NodeConfig& config, const Map& map, const RankList& roster,
          const plan::Planner* earlier = nullptr);

  const std::vector<NodeId>& nodes() const { return planner.topology().members; }
  NodeId node_of(Rank rank) const { return table.holder(world_ranks[rank]); }
  NodeId home_of(Rank rank) const { return table.home(world_ranks[rank]); }
  // Those that this node holds, ascending.
  std::span<const Rank> ranks_on(NodeId node) const;
  const std::shared_ptr<const plan::Trades>& halo_trades() const;
  bool is_whole() const { return by_node.size() == world_ranks.size(); }  // No rank is absent.
  const std::vector<plan::Leaf>& listeners() const;  // Of the world. Ascending.

  // The agreed map itself. The planner and the trees each work on a changed copy of their own.
  Map map;
  std::uint64_t map_hash;
  RankTable table;
  RankList roster;
  std::vector<Rank> world_ranks;  // The roster, expanded.
  std::vector<Rank> by_node;      // Live ranks, by home and then by rank.
  RankList members;               // The same, ascending.
  plan::Planner planner;
  plan::CommitTrees trees;
  // A copy of the planner's, for whoever keeps it longer than the planner is needed.
  std::shared_ptr<const plan::CommTopology> topology;
  // Guards what is made on first use, since simulated nodes may share this across threads.
  mutable std::recursive_mutex first_use;
  mutable std::vector<std::shared_ptr<const CallLayout>> recent_layouts;  // See layout_of().

 private:
  mutable std::shared_ptr<const plan::Trades> halo_trades_;  // Made by the first halo.
  mutable std::optional<std::vector<plan::Leaf>>
      listeners_;  // And by the first call that is heard.
};

class RankMapCache {
 public:
  using LetGo = std::function<void(std::shared_ptr<const void>)>;

  // A look at an earlier one may make the caller its last owner, so each is passed to `let_go`.
  std::shared_ptr<RankMap> rank_map(const NodeConfig& config, const Map& map,
                                    const RankList& roster, const LetGo& let_go);

 private:
  std::mutex mutex_;
  std::vector<std::pair<RankList, std::weak_ptr<RankMap>>> known_;
};

}  // namespace gridcast::engine
