#include "ballots.hpp"

#include <gtest/gtest.h>

namespace gridcast::faults {
namespace {

// Map 1 has nodes 0 to 3, and these accept the next. Node 4 was once a member.
bool is_quorum(std::initializer_list<std::size_t> voters, std::optional<std::size_t> restarted = {},
               const CastingVotes* keeper = nullptr) {
  Ballots ballots(keeper);
  for (std::size_t node = 0; node <= 4; ++node)
    ballots.observe(node_id(node), {EventKind::admitted, Epoch{1}});
  if (restarted) ballots.note_death(node_id(*restarted));
  for (std::size_t node = 0; node <= 4; ++node)  // A ballot that came to nothing.
    ballots.observe(node_id(node), {EventKind::accepted, Epoch{1}, 2, 6});
  for (const std::size_t node : voters)
    ballots.observe(node_id(node), {EventKind::accepted, Epoch{1}, 2, 7});
  return !ballots.complaint({EventKind::decided, Epoch{1}, 2, 7},
                            {node_id(0), node_id(1), node_id(2), node_id(3)});
}

TEST(Ballots, CountOnlyTheLastMapsMembersThatHaveNotDied) {
  EXPECT_TRUE(is_quorum({1, 2, 3}));
  EXPECT_FALSE(is_quorum({1, 2, 3}, 1));
  EXPECT_FALSE(is_quorum({2, 3, 4}));
  EXPECT_FALSE(is_quorum({0}));
}

TEST(Ballots, LetOnlyTheHalfWithTheCastingVoteGoOn) {
  EXPECT_TRUE(is_quorum({0, 2}));
  EXPECT_FALSE(is_quorum({1, 2}));
  for (const auto taker : {CastingVotes::Taker::member, CastingVotes::Taker::successor}) {
    const auto keeper = std::make_unique<CastingVotes>();
    EXPECT_FALSE(is_quorum({0, 2}, {}, keeper.get()));
    EXPECT_FALSE(is_quorum({1, 2}, {}, keeper.get()));
    keeper->take(1, taker);
    EXPECT_EQ(is_quorum({0, 2}, {}, keeper.get()), taker == CastingVotes::Taker::member);
    EXPECT_EQ(is_quorum({1, 2}, {}, keeper.get()), taker == CastingVotes::Taker::successor);
  }
}

TEST(Ballots, LetTheOtherHalfGoOnWithNoLauncherOnlyWhileTheLowestMembersProcessLives) {
  Ballots ballots;
  const auto goes_on = [&] {
    return !ballots.complaint({EventKind::decided, Epoch{1}, 1, 7}, {node_id(0), node_id(1)});
  };
  for (const std::size_t node : {0, 1})
    ballots.observe(node_id(node), {EventKind::admitted, Epoch{1}});
  ballots.observe(node_id(1), {EventKind::accepted, Epoch{1}, 1, 7});
  EXPECT_FALSE(goes_on());
  ballots.observe(node_id(0), {EventKind::isolated, Epoch{1}});
  EXPECT_TRUE(goes_on());
  ballots.note_death(node_id(0));
  EXPECT_FALSE(goes_on());
}

}  // namespace
}  // namespace gridcast::faults
