#include "launch/process/rank_ends.hpp"

#include <gmock/gmock.h>

#include <csignal>

namespace gridcast::launch {
namespace {

// Of a launcher that hears these lines, each from a machine of its own, in every order.
std::set<int> exit_codes(const std::vector<std::string>& lines) {
  std::vector<std::size_t> order;
  order.reserve(lines.size());
  while (order.size() < lines.size()) order.push_back(order.size());
  std::set<int> codes;
  do {
    RankEnds ends;
    for (const std::size_t machine : order) ends.hear(machine, lines[machine]);
    codes.insert(ends.failures().empty() ? 0 : ends.failures().front().code);
  } while (std::ranges::next_permutation(order).found);
  return codes;
}

TEST(RankEnds, BlameTheRankThatHadBeenToldOfNoDeathEvenIfItsLauncherWasLast) {
  const std::string follower = RankEnds().failed({0}, {.code = 1, .told_of = Epoch{2}}, "");
  RankEnds slow;
  slow.started(5);
  slow.hear(0, follower);
  EXPECT_EQ(exit_codes({follower, slow.failed({5, NodeId{5}}, {.code = 7}, "")}), std::set{7});
}

TEST(RankEnds, BlameNoRankThatWasStartedAfterAFailure) {
  const std::string first = RankEnds().failed({5}, {.code = 7, .told_of = Epoch{4}}, "");
  RankEnds back;
  back.hear(0, first);
  back.started(0);
  EXPECT_EQ(exit_codes({first, back.failed({0}, {.code = 1}, "")}), std::set{7});
}

TEST(RankEnds, BlameNoRankThatWasKilledWithItsNode) {
  EXPECT_EQ(exit_codes({RankEnds().failed({0}, {.signal = SIGKILL}, ""),
                        RankEnds().failed({1}, {.code = 7}, "")}),
            std::set{7});
}

TEST(RankEnds, AreMadeGoodOnlyByALaterSuccess) {
  RankEnds ends;
  ends.succeeded({.number = 4}, {}, "");
  const std::string before = ends.successes();
  const std::string failure = ends.failed({4}, {.code = 3}, "");
  ends.succeeded({.number = 4}, {}, "");
  EXPECT_EQ(exit_codes({before, failure}), std::set{3});
  EXPECT_EQ(exit_codes({before, failure, ends.successes()}), std::set{0});
}

}  // namespace
}  // namespace gridcast::launch
