// The promises of docs/checkpoints.md on where copies are, for all small jobs.
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <set>

#include "grid/movers.hpp"
#include "grid/second_partners.hpp"
#include "played_faults.hpp"

namespace gridcast::played {
namespace {

// No spares, a column of them, or the last nodes; whole, with a cut, or after a takeover.
std::vector<Map> maps_of(const Shape& shape) {
  std::vector<std::vector<NodeId>> choices(1);
  for (int row = 0; row < shape.rows && shape.columns > 1; ++row)
    choices[0].push_back(shape.node(row, shape.columns - 1));
  for (std::vector<NodeId> last; 2 * last.size() <= shape.size() && last.size() < 7;
       last.push_back(node_id(shape.size() - 1 - last.size()))) {
    choices.push_back(last);
  }
  std::vector<Map> maps;
  for (const std::vector<NodeId>& spares : choices) {
    Map whole(shape);
    whole.set_holders(Holders(spares));
    maps.push_back(whole);
    for (const NodeId node : whole.live_nodes()) {
      if (whole.across(node, Direction::east)) maps.emplace_back(whole).cut(node, Direction::east);
      if (spares.empty()) continue;
      maps.emplace_back(whole).set_live(node, false);
      if (!whole.holders().is_spare(node))
        maps.back().set_holders(Holders(spares, {{node, spares[index(node) % spares.size()]}}));
    }
  }
  std::erase_if(maps, std::not_fn(&Map::connected));
  return maps;
}

void for_each_job(std::size_t most_nodes, const std::function<void(const Job&)>& check) {
  for (int size = 0; size < 2 * 9 * 9; ++size) {
    const Shape shape{static_cast<std::uint16_t>(1 + size % 9),
                      static_cast<std::uint16_t>(1 + size / 9 % 9), size >= 9 * 9};
    if (shape.size() < 3 || shape.size() > most_nodes) continue;
    for (const Map& map : maps_of(shape)) {
      for (std::size_t machines = 1; machines <= std::min<std::size_t>(4, shape.size());
           ++machines) {
        if (!testing::Test::HasFailure()) check({map, Placement::spread(shape, machines)});
      }
    }
  }
}

TEST(SingleFaults, TakeNoStateWithItsCopyIfAnyPartnerIsSafe) {
  for_each_job(12, [](const Job& job) {
    const std::vector<Nodes> holders = job.holders();
    const std::vector<Rank> partners = choose_partners({job.map, 1}, job.domains());
    const FaultEndings endings = job.at_once();
    for (std::size_t rank = 0; rank < holders.size(); ++rank) {
      ASSERT_EQ(outlives(holders[rank] | holders[partners[rank]], endings),
                has_a_safe_partner(holders[rank], holders, endings))
          << job << ": rank " << rank;
    }
  });
}

// If either side of a machine may outvote the other, no partner is safe for that machine's ranks.
TEST(SingleFaults, TakeNoStateInWhateverOrderTheirNodesGoIfAnyPartnersAreSafe) {
  for_each_job(12, [](const Job& job) {
    const std::vector<Nodes> holders = job.holders();
    const FaultEndings endings = job.in_any_order();
    if (!all_can_be_safe(holders, holders, endings)) return;
    for (Rank rank = 0; const Rank partner : choose_partners({job.map, 1}, job.domains()))
      ASSERT_TRUE(outlives(holders[rank++] | holders[partner], endings)) << job;
  });
}

TEST(SingleFaults, TakeNoStateWhileAnyRankIsLeftAndCostASecondPartnerOnlyIfNoneIsSafe) {
  for_each_job(12, [](const Job& job) {
    const std::vector<Nodes> holders = job.holders();
    const FaultEndings endings = job.in_any_order();
    const RankTable ranks(job.map, 1);
    const std::vector<Rank> partners = choose_partners(ranks, job.domains());
    std::vector<Nodes> seconds(holders.size());
    for (const auto [of, keeper] : choose_second_partners(ranks, job.domains(), partners)) {
      seconds[of] |= holders[keeper];
      ASSERT_FALSE(has_a_safe_partner(holders[of], holders, endings)) << job << ": rank " << of;
    }
    const Nodes all = std::reduce(holders.begin(), holders.end(), Nodes(), std::bit_or());
    for (std::size_t rank = 0; rank < holders.size(); ++rank) {
      if (job.map.is_whole() && outlives(all, endings)) {
        ASSERT_LE(std::popcount(seconds[rank]), 1) << job << ": rank " << rank;
      }
      ASSERT_EQ(outlives(holders[rank] | holders[partners[rank]] | seconds[rank], endings),
                outlives(all, endings))
          << job << ": rank " << rank;
    }
  });
}

// With disks a copy must be on another machine, before all else.
TEST(SingleFaults, TakeNoStateOfAJobWithDisksInWhateverOrderTheirNodesGo) {
  for_each_job(12, [](const Job& job) {
    const std::vector<Nodes> holders = job.holders();
    const RankTable ranks(job.map, 1);
    FailureDomains domains = job.domains();
    domains.has_disks = true;
    const FaultEndings endings = job.in_any_order(choose_disk_copies(ranks, domains).empty());
    for (Rank rank = 0; rank < ranks.size(); ++rank) {
      std::vector<Nodes> elsewhere;
      for (Rank other = 0; other < ranks.size(); ++other) {
        if (job.machines.machines() == 1 ||
            job.machines.separates(ranks.holder(rank), ranks.holder(other)))
          elsewhere.push_back(holders[other]);
      }
      if (!has_a_safe_partner(holders[rank], elsewhere, endings)) return;
    }
    for (Rank rank = 0; const Rank partner : choose_partners(ranks, domains))
      ASSERT_TRUE(outlives(holders[rank++] | holders[partner], endings)) << job;
  });
}

TEST(SingleFaults, CostANodeASecondCopyOnlyIfNoOtherChoiceIsSafe) {
  for_each_job(12, [](const Job& job) {
    const std::vector<Rank> partners = choose_partners({job.map, 1}, job.domains());
    if (std::set(partners.begin(), partners.end()).size() == partners.size()) return;
    EXPECT_FALSE(one_copy_each_is_safe(job.holders(), job.in_any_order())) << job;
  });
}

TEST(SingleFaults, CostANodeOfALargerMeshASecondCopyOnlyIfNoOtherChoiceIsSafe) {
  for (const Shape shape : {Shape{5, 6, false}, {7, 7, false}}) {
    std::vector<NodeId> spares(shape.rows);
    for (int row = 0; row < shape.rows; ++row) spares[row] = shape.node(row, shape.columns - 1);
    Holders::Moves moves;
    for (int takeovers = 0; takeovers <= 3; ++takeovers) {
      Map map(shape);
      map.set_holders(Holders(spares, moves));
      for (const Placement& machines :
           {Placement::row_on_each_machine(shape), Placement::blocks(shape, 2, 2),
            Placement::blocks(shape, shape.rows, 1), Placement::spread(shape, 4)}) {
        const Job job{map, machines};
        const std::vector<Rank> partners = choose_partners({map, 1}, job.domains());
        if (std::set(partners.begin(), partners.end()).size() == partners.size()) continue;
        EXPECT_FALSE(one_copy_each_is_safe(job.holders(), job.in_any_order())) << job;
      }
      moves[shape.node(takeovers, takeovers)] = spares[takeovers + 1];
    }
  }
}

// Its idle nodes go at once, and the others in a save.
void expect_to_be_safe_while_retiring(Job job, Nodes retiring) {
  for (const NodeId node : job.map.idle_nodes())
    job.map.set_live(node, (retiring & bit(node)) == 0);
  if (!job.map.connected()) return;
  const RankTable ranks(job.map, 1);
  std::vector<Nodes> holders = job.holders();
  std::vector<Petition> petitions(holders.size());
  for (std::size_t rank = 0; rank < holders.size(); ++rank)
    petitions[rank].wish = (holders[rank] & retiring) != 0 ? Wish::retire : Wish::stay;
  const std::vector<Rank> partners = choose_partners(ranks, job.domains());
  const auto [movers, copies, successor] =
      choose_move(job.map, ranks, job.domains(), petitions, {partners}, job.map.idle_nodes());
  if (movers.empty()) return;
  std::vector<Nodes> stand_ins(holders.size());
  for (const ThirdCopy& copy : copies) stand_ins[copy.of] |= holders[copy.to];
  for (const NodeId node : movers) job.map.set_live(node, false);
  for (Nodes& holder : holders) holder &= ~set_of(movers);
  std::vector<Nodes> senders = holders;
  for (std::size_t rank = 0; rank < holders.size(); ++rank) {
    if (holders[rank] == 0) senders[rank] = holders[partners[rank]];
  }
  for (const FaultEndings& endings : {job.at_once(), job.in_any_order()}) {
    if (!all_can_be_safe(senders, holders, endings)) continue;
    for (std::size_t rank = 0; rank < holders.size(); ++rank) {
      ASSERT_TRUE(outlives(holders[rank] | holders[partners[rank]] | stand_ins[rank], endings))
          << job << ": rank " << rank;
    }
  }
}

TEST(SingleFaults, TakeNoStateWhileANodeRowColumnOrMachineRetires) {
  for_each_job(14, [](const Job& job) {
    if (!job.map.is_whole()) return;
    for (const Nodes retiring : job.faults()) expect_to_be_safe_while_retiring(job, retiring);
  });
}

TEST(SingleFaults, KeepNoNodeOfAWholeGridFromRetiring) {
  for_each_job(14, [](const Job& job) {
    if (!job.map.is_whole() || 2 * job.map.idle_nodes().size() >= job.map.live_count()) return;
    const RankTable ranks(job.map, 1);
    Keepers keepers{choose_partners(ranks, job.domains())};
    keepers.seconds = choose_second_partners(ranks, job.domains(), keepers.partners);
    for (Rank rank = 0; rank < ranks.size(); ++rank) {
      const NodeId node = ranks.holder(rank);
      if (!can_do_without(job.map, node)) continue;
      ASSERT_TRUE(make_safe(ranks, job.domains(), keepers, {node}, job.map.idle_nodes()))
          << job << ": node " << index(node);
    }
  });
}

}  // namespace
}  // namespace gridcast::played
