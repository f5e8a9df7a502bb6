#include <gmock/gmock.h>

#include "edited_history.hpp"

namespace gridcast::history {
namespace {

// Two ranks save twice. Rank 1 dies in a third save, and its successor restores the second.
constexpr std::string_view kSound = R"(
offered rank=0 step=1 state=a
offered rank=1 step=1 state=b
saved rank=0 life=a seq=1 error=none step=1
offered rank=0 step=2 state=c
offered rank=1 step=2 state=d
saved rank=0 life=a seq=3 error=none step=2
saved rank=1 life=a seq=3 error=none step=2
offered rank=0 step=3 state=e
saved rank=0 life=a seq=5 error=restore_needed step=3
computed rank=0 life=a comm=pair seq=0 error=restore_needed step=3
restored rank=0 life=a seq=100 error=none step=2 state=c
restored rank=1 life=b seq=100 error=none step=2 state=d
computed rank=0 life=a comm=pair seq=100 error=none step=2
computed rank=1 life=b comm=pair seq=100 error=none step=2
)";

std::string breaches_with(const std::string& text, const std::string& replacement) {
  return breaches_of(kSound, {{text, replacement}});
}

TEST(CheckpointHistory, LetsOnlyANewcomerReplayAndOnlyTheDeadRanksCalls) {
  using testing::HasSubstr;
  const auto with_replay = [](const std::string& life, const std::string& outcome) {
    const std::string next = "offered rank=0 step=3";
    std::string lines = "computed rank=1 life=a seq=4 error=none step=2 gave=x got=y\n";
    lines += "restored rank=1 seq=3 error=none step=2 state=d alone=1 life=" + life + '\n';
    lines += "computed rank=1 seq=4 step=2 life=" + life + ' ' + outcome + '\n';
    return breaches_with(next, lines + next);
  };
  EXPECT_EQ(with_replay("new", "error=none gave=x got=y"), "");
  EXPECT_THAT(with_replay("new", "error=restore_needed"), HasSubstr("restore_needed here"));
  EXPECT_THAT(with_replay("new", "error=mismatch"), HasSubstr("mismatch here"));
  EXPECT_THAT(with_replay("new", "error=none gave=z got=y"), HasSubstr("another input or output"));
  EXPECT_THAT(with_replay("new", "error=none gave=x got=z"), HasSubstr("another input or output"));
  EXPECT_THAT(with_replay("a", "error=none gave=x got=y"), HasSubstr("no newcomer"));
}

// The others give `restore_needed` for such a save, which counts as a success.
TEST(CheckpointHistory, ExcusesOnlyOneFailureInASaveThatMovesAndOnlyAtTheBase) {
  const auto with_newcomers = [](const std::string& own) {
    const std::string next = "offered rank=0 step=3";
    std::string lines = "saved rank=0 life=a seq=6 error=restore_needed step=2 moved=1\n";
    lines += "saved rank=0 life=a seq=7 error=restore_needed step=2 moved=1\n";
    lines += "restored rank=1 life=new seq=3 error=none step=2 state=d alone=1\n";
    return breaches_with(next, lines + own + next);
  };
  const std::string fails = "computed rank=1 life=new step=2 error=restore_needed seq=";
  EXPECT_EQ(with_newcomers(fails + "6\n"), "");
  EXPECT_THAT(with_newcomers(fails + "6\n" + fails + "7\n"),
              testing::HasSubstr("world 7 on world rank 1: restore_needed here"));
  EXPECT_THAT(with_newcomers("computed rank=1 life=new step=2 error=none seq=4\n" + fails + "6\n"),
              testing::HasSubstr("world 6 on world rank 1: restore_needed here"));
}

TEST(CheckpointHistory, ShowsEachBrokenPromise) {
  using testing::HasSubstr;
  EXPECT_EQ(breaches_with("", ""), "");
  EXPECT_THAT(
      breaches_with("b seq=100 error=none step=2 state=d", "b seq=100 error=none step=2 state=c"),
      HasSubstr("rank 1 restored what it never saved"));
  EXPECT_THAT(
      breaches_with("b seq=100 error=none step=2 state=d", "b seq=100 error=none step=1 state=b"),
      HasSubstr("mixes steps 2 and 1"));
  EXPECT_THAT(breaches_with("seq=5 error=restore_needed", "seq=5 error=none"),
              HasSubstr("not the newest"));
  EXPECT_THAT(breaches_with("seq=5 error=restore_needed", "seq=5 error=restore_needed moved=1"),
              HasSubstr("not the newest"));
  EXPECT_THAT(breaches_with("seq=0 error=restore_needed", "seq=0 error=none"),
              HasSubstr("with no restore"));
  EXPECT_THAT(breaches_with("1 life=a seq=3 error=none", "1 life=a seq=3 error=refused"),
              HasSubstr("refused here, and none elsewhere"));
  EXPECT_THAT(breaches_with("b comm=pair seq=100 error=none step=2",
                            "b comm=pair seq=100 error=none step=3"),
              HasSubstr("mixes steps 2 and 3"));
  EXPECT_THAT(breaches_with("seq=5 error=restore_needed", "seq=5 error=stopped"),
              HasSubstr("not the newest"));
  EXPECT_THAT(breaches_with("seq=5 error=restore_needed", "seq=5 error=no_checkpoint"),
              HasSubstr("took a lost state for a first start"));
  EXPECT_THAT(breaches_with("saved rank=0 life=a seq=5 error=restore_needed",
                            "finished rank=0 life=a seq=5 error=none"),
              HasSubstr("came after finish()"));
}

}  // namespace
}  // namespace gridcast::history
