#include "checkpoint/partner_choices.hpp"

#include <gtest/gtest.h>

#include <future>
#include <set>

namespace gridcast::checkpoint {
namespace {

const RankTable kRanks({6, 2, false}, 2, Holders({node_id(10), node_id(11)}));

std::shared_ptr<SharedChoice> choice_of_a_node() {
  const std::shared_ptr<std::byte[]> room(new std::byte[SharedChoice::bytes_for(kRanks)]);
  return {room, new (room.get()) SharedChoice(kRanks)};
}

Keepers some_keepers() { return {.partners = {2, 3, 0, 1}, .seconds = {{.of = 1, .keeper = 5}}}; }

TEST(PartnerChoices, AreMadeOnceForAllOfANodesRanks) {
  const std::shared_ptr<SharedChoice> node = choice_of_a_node();
  std::atomic<int> choices = 0;
  const auto choose = [&] { return ++choices, some_keepers(); };
  for (int rank = 0; rank < 4; ++rank) EXPECT_EQ(node->find_or({1, 2}, choose), some_keepers());
  EXPECT_EQ(choices, 1);
  EXPECT_EQ(node->find_or({1, 3}, [] { return Keepers(); }), Keepers());
}

TEST(PartnerChoices, DoNotWaitForEverForARankThatIsStoppedWhileItChooses) {
  const std::shared_ptr<SharedChoice> node = choice_of_a_node();
  const auto choose_as_another_rank = [&] { return node->find_or({1, 2}, some_keepers); };
  const auto stand_still = [&] {
    return std::async(std::launch::async, choose_as_another_rank).get();
  };
  EXPECT_EQ(node->find_or({1, 2}, stand_still), some_keepers());
}

TEST(PartnerChoices, ThatAreTooLongToShareAreMadeByEachRank) {
  const std::shared_ptr<SharedChoice> node = choice_of_a_node();
  const Keepers many{.partners = std::vector<Rank>(SharedChoice::bytes_for(kRanks), 1)};
  EXPECT_EQ(node->find_or({1, 2}, [&] { return Keepers(many); }), many);
  EXPECT_EQ(node->find_or({1, 2}, some_keepers), some_keepers());
}

TEST(PartnerChoices, AreSharedOnlyWhereAllThatTheyDependOnIsTheSame) {
  std::vector<FailureDomains> all(7, Placement::spread(kRanks.shape(), 3));
  all[1].machines = Placement::blocks(kRanks.shape(), 6, 1);
  all[2].racks = Placement::spread(kRanks.shape(), 2);
  all[3].planned = Placement::spread(kRanks.shape(), 2);
  all[4].dead = {node_id(11)};
  all[5].cuts = {{node_id(2), node_id(4)}};
  all[6].has_disks = true;
  const RankTable moved(kRanks.shape(), 2,
                        Holders(kRanks.holders().spares(), {{node_id(0), node_id(10)}}));
  const std::shared_ptr<SharedChoice> node = choice_of_a_node();
  std::array<PartnerChoices, 2> of_rank;
  for (PartnerChoices& choices : of_rank) choices.share_with(node);
  std::set<std::shared_ptr<const Keepers>> distinct;
  for (const RankTable& ranks : {kRanks, moved}) {
    for (const FailureDomains& domains : all) {
      Keepers alone{choose_partners(ranks, domains)};
      alone.seconds = choose_second_partners(ranks, domains, alone.partners);
      for (PartnerChoices& choices : of_rank) {
        const std::shared_ptr<const Keepers> shared = choices.keepers(ranks, domains, 1);
        EXPECT_EQ(*shared, alone);
        EXPECT_EQ(choices.keepers(ranks, domains, 1), shared);
        distinct.insert(shared);
      }
    }
  }
  EXPECT_EQ(distinct.size(), all.size() * 2 * of_rank.size());
}

}  // namespace
}  // namespace gridcast::checkpoint
