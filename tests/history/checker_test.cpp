#include "history/checker.hpp"

#include <gmock/gmock.h>

#include <sstream>

namespace gridcast::history {
namespace {

using ::testing::Contains;
using ::testing::IsEmpty;

// Three ranks sum, disagree, and miss a deadline. Rank 2 dies and returns, and the sum is repeated.
// Then two ranks make wrong calls.
constexpr std::string_view kSound = R"(
opened rank=0 life=a comm=world roster=0-2 members=0-2 next=0 successes=0
opened rank=1 life=a comm=world roster=0-2 members=0-2 next=0 successes=0
[2] opened rank=2 life=a comm=world roster=0-2 members=0-2 next=0 successes=0
a line of the program's own
called rank=0 life=a comm=world seq=0 call=allreduce args=8
called rank=1 life=a comm=world seq=0 call=allreduce args=8
called rank=2 life=a comm=world seq=0 call=allreduce args=8
returned rank=0 life=a comm=world seq=0 error=none members=0-2 output=exact bits=b inputs=i
returned rank=1 life=a comm=world seq=0 error=none members=0-2 input=intact bits=b
returned rank=2 life=a comm=world seq=0 error=none members=0-2
called rank=0 life=a comm=world seq=1 call=broadcast root=0
called rank=1 life=a comm=world seq=1 call=broadcast root=1
called rank=2 life=a comm=world seq=1 call=broadcast root=0
returned rank=0 life=a comm=world seq=1 error=mismatch members=0-2 culprits=1
returned rank=1 life=a comm=world seq=1 error=mismatch members=0-2 culprits=1 output=zeroed
called rank=0 life=a comm=world seq=2 call=barrier deadline=5 at=10
returned rank=0 life=a comm=world seq=2 error=deadline_missed members=0-2 culprits=1-2 at=20
called rank=1 life=a comm=world seq=2 call=barrier at=30
returned rank=1 life=a comm=world seq=2 error=deadline_missed members=0-2 culprits=1-2 at=30
struck ranks=2
called rank=0 life=a comm=world seq=3 call=barrier
called rank=1 life=a comm=world seq=3 call=barrier
returned rank=0 life=a comm=world seq=3 error=membership_changed members=0-1 left=2
returned rank=1 life=a comm=world seq=3 error=membership_changed members=0-1 left=2
called rank=0 life=a comm=world seq=4 call=gather root=2
called rank=1 life=a comm=world seq=4 call=gather root=2
returned rank=0 life=a comm=world seq=4 error=root_gone members=0-1
returned rank=1 life=a comm=world seq=4 error=root_gone members=0-1
called rank=0 life=a comm=world seq=5 call=barrier
called rank=1 life=a comm=world seq=5 call=barrier
returned rank=0 life=a comm=world seq=5 error=membership_changed members=0-2 came=2
returned rank=1 life=a comm=world seq=5 error=membership_changed members=0-2 came=2
opened rank=2 life=b comm=world roster=0-2 members=0-2 next=6 successes=1
called rank=0 life=a comm=world seq=6 call=allreduce args=8
called rank=1 life=a comm=world seq=6 call=allreduce args=8
called rank=2 life=b comm=world seq=6 call=allreduce args=8
returned rank=0 life=a comm=world seq=6 error=none members=0-2 inputs=i bits=b
returned rank=1 life=a comm=world seq=6 error=none members=0-2
returned rank=2 life=b comm=world seq=6 error=none members=0-2
called rank=0 life=a comm=world seq=7 call=gather root=0
called rank=1 life=a comm=world seq=7 call=gather root=9 wrong=root
called rank=2 life=b comm=world seq=7 call=gather root=0 wrong=type
returned rank=0 life=a comm=world seq=7 error=refused members=0-2 culprits=1,2 reason=bad_root
returned rank=1 life=a comm=world seq=7 error=refused members=0-2 culprits=1,2 reason=bad_root
returned rank=2 life=b comm=world seq=7 error=refused members=0-2 reason=bad_root culprits=1,2
counted rank=0 conflicts=0 reruns=0
ended rank=0 life=a
ended rank=1 life=a
ended rank=2 life=b
)";

Checker checked(std::string_view history) {
  Checker checker;
  std::istringstream lines{std::string(history)};
  for (std::string line; std::getline(lines, line);) checker.read(line);
  return checker;
}

std::string edited(std::string_view from, std::string_view to) {
  std::string history(kSound);
  EXPECT_NE(history.find(from), std::string::npos);
  for (auto at = history.find(from); at != std::string::npos;
       at = history.find(from, at + to.size())) {
    history.replace(at, from.size(), to);
  }
  return history;
}

TEST(Checker, AcceptsAHistoryThatKeepsEveryPromise) {
  const Checker checker = checked(kSound);
  EXPECT_THAT(checker.breaches(), IsEmpty());
  EXPECT_EQ(checker.outcomes().at("none"), 2);
  EXPECT_EQ(checker.repeated_results(), 1);
}

TEST(Checker, RefusesALineThatMakesNoSense) {
  EXPECT_THROW(checked("called rank=0 life=a comm=world seq=0 call=x"), std::invalid_argument);
  EXPECT_THROW(checked("struck ranks=3-1"), std::invalid_argument);
}

TEST(Checker, ComparesBitsWithAnotherRun) {
  Checker second;
  second.expect_bits_of(checked(edited("bits=b", "bits=c")));
  std::istringstream lines{std::string(kSound)};
  for (std::string line; std::getline(lines, line);) second.read(line);
  EXPECT_THAT(second.breaches(), Contains(testing::Field(&Breach::promise, Promise::same_bits)));
}

TEST(Checker, LetsHalfGoOnOnlyWithTheLowestAndIfAllTheRestCameBack) {
  const auto breaks_one_map = [](const std::string& change, bool has_launcher = false) {
    Checker checker = checked(
        "opened rank=0 life=a comm=world roster=0-3 members=0-3 next=0 successes=0\n"
        "called rank=0 life=a comm=world seq=0 call=barrier\n"
        "returned rank=0 life=a comm=world seq=0 error=membership_changed " +
        change);
    if (has_launcher) checker.expect_launcher();
    return std::ranges::count(checker.breaches(), Promise::one_map, &Breach::promise) > 0;
  };
  EXPECT_FALSE(breaks_one_map("members=0-3 left=2-3 came=2-3"));
  EXPECT_TRUE(breaks_one_map("members=0-2 left=2-3 came=2"));
  EXPECT_TRUE(breaks_one_map("members=0-1 left=2-3"));
  EXPECT_TRUE(breaks_one_map("members=0-3 left=0-1 came=0-1"));
  EXPECT_TRUE(breaks_one_map("members=0-3 left=1-3 came=1-3"));
  EXPECT_FALSE(breaks_one_map("members=0-3 left=0-1 came=0-1", true));
  EXPECT_TRUE(breaks_one_map("members=1-3 left=0-1 came=1", true));
}

TEST(Checker, LetsTheOtherHalfGoOnOnlyIfTheLowestMembersOwnProcessCameBack) {
  const auto breaks_one_map = [](const std::string& lives) {
    const Checker checker = checked(
        "opened rank=0 life=a comm=world roster=0-3 members=0-3 next=0 successes=0\n"
        "opened rank=1 life=a comm=world roster=0-3 members=0-3 next=0 successes=0\n"
        "opened rank=2 life=a comm=world roster=0-3 members=0-3 next=0 successes=0\n"
        "called rank=2 life=a comm=world seq=0 call=barrier\n"
        "returned rank=2 life=a comm=world seq=0 error=membership_changed members=0-3 left=0-1 "
        "came=0-1\nopened comm=world roster=0-3 members=0-3 successes=0 life=b " +
        lives);
    return std::ranges::count(checker.breaches(), Promise::one_map, &Breach::promise) > 0;
  };
  EXPECT_FALSE(breaks_one_map("rank=0 next=1 after=a"));
  EXPECT_TRUE(breaks_one_map("rank=0 next=1"));
  EXPECT_TRUE(breaks_one_map("rank=0 next=1 after=twin"));
  EXPECT_TRUE(breaks_one_map("rank=0 next=2 after=a"));
  EXPECT_TRUE(breaks_one_map("rank=1 next=1 after=a"));
}

// Process 2 is a spare, and takes over rank 1.
TEST(Checker, HoldsAJobWithSparesToItsPromise) {
  const std::string takeover = R"(
joined rank=0 life=a process=0
joined rank=1 life=a process=1
opened rank=0 life=a comm=world roster=0-1 members=0-1 next=0 successes=0
opened rank=1 life=a comm=world roster=0-1 members=0-1 next=0 successes=0
struck processes=1
called rank=0 life=a comm=world seq=0 call=barrier
returned rank=0 life=a comm=world seq=0 error=membership_changed members=0-1 left=1 came=1
joined rank=1 life=b process=2
opened rank=1 life=b comm=world roster=0-1 members=0-1 next=1 successes=0
called rank=0 life=a comm=world seq=1 call=barrier
called rank=1 life=b comm=world seq=1 call=barrier
returned rank=0 life=a comm=world seq=1 error=none members=0-1
returned rank=1 life=b comm=world seq=1 error=none members=0-1
ended rank=0 life=a
)";
  const auto after = [&](const std::string& more) { return checked(takeover + more).breaches(); };
  const auto breaks_it = Contains(testing::Field(&Breach::promise, Promise::spares));
  EXPECT_THAT(after("ended rank=1 life=b"), IsEmpty());
  EXPECT_THAT(after("struck processes=2"), IsEmpty());
  EXPECT_THAT(after("struck processes=1"),
              Contains(testing::Field(&Breach::promise, Promise::no_hangs)));
  EXPECT_THAT(after("returned rank=1 life=a comm=world seq=1 error=none members=0-1"), breaks_it);
  EXPECT_THAT(after(R"(
struck processes=2
called rank=0 life=a comm=world seq=2 call=barrier
returned rank=0 life=a comm=world seq=2 error=membership_changed members=0 left=1
called rank=0 life=a comm=world seq=3 call=barrier
returned rank=0 life=a comm=world seq=3 error=none members=0)"),
              breaks_it);
}

// Five ranks, of which only rank 0 makes calls. Processes from 5 on are spares.
std::vector<Breach> after_takeovers(int spares, std::string_view struck,
                                    const std::vector<std::string_view>& departures) {
  std::string history = fmt::format("struck processes={}\n", struck);
  for (int rank = 0; rank < 5; ++rank) {
    history += fmt::format(
        "joined rank={0} life=a process={0}\n"
        "opened rank={0} life=a comm=world roster=0-4 members=0-4 next=0 successes=0 spares={1}\n",
        rank, spares);
  }
  for (std::size_t at = 0; at < departures.size(); ++at) {
    history += fmt::format(
        "called rank=0 life=a comm=world seq={0} call=barrier\nreturned rank=0 life=a comm=world "
        "seq={0} error=membership_changed members=0-4 left={1} came={1}\n",
        at, departures[at]);
  }
  for (int rank = 0; rank < 5; ++rank) history += fmt::format("ended rank={} life=a\n", rank);
  return checked(history).breaches();
}

TEST(Checker, HoldsADepartureAgainstTheFaultsOfTheRanksOwnHolder) {
  const auto is_needless = Contains(testing::Field(&Breach::promise, Promise::no_silent_shrinking));
  EXPECT_THAT(after_takeovers(2, "1", {"1"}), IsEmpty());
  EXPECT_THAT(after_takeovers(2, "2", {"1"}), is_needless);
  EXPECT_THAT(after_takeovers(2, "5", {"1"}), is_needless);
  // Rank 1's second holder writes nothing. It may have been an idle spare, but not rank 2's holder.
  EXPECT_THAT(after_takeovers(2, "1,5", {"1", "1"}), IsEmpty());
  EXPECT_THAT(after_takeovers(2, "1,2", {"1", "1"}), is_needless);
  EXPECT_THAT(after_takeovers(2, "1,5", {"1", "1", "1"}), is_needless);
}

TEST(Checker, DemandsAMajorityOfHoldersAndSpares) {
  EXPECT_THAT(after_takeovers(4, "1-4", {"1-4"}), IsEmpty());
  EXPECT_THAT(after_takeovers(2, "1-4", {"1-4"}),
              Contains(testing::Field(&Breach::promise, Promise::one_map)));
}

// The second death was of a process that had not been admitted, so no departure has used it up.
TEST(Checker, DoesNotLetADeathExcuseALaterEviction) {
  const std::string eviction =
      "opened rank=0 life=a comm=world roster=0-2 members=0-2 next=0 successes=0\n"
      "called rank=0 life=a comm=world seq=0 call=barrier\n"
      "returned rank=0 life=a comm=world seq=0 error=evicted\n"
      "struck ranks=0 by=death\n";
  EXPECT_THAT(checked(eviction + "struck ranks=0").breaches(), IsEmpty());
  EXPECT_THAT(checked(eviction + "struck ranks=0 by=death").breaches(), testing::SizeIs(1));
}

struct Edit {
  const char* name;
  Promise broken;
  const char* from;
  const char* to;
};

void PrintTo(const Edit& edit, std::ostream* out) { *out << edit.name; }

class CheckerRejects : public testing::TestWithParam<Edit> {};

TEST_P(CheckerRejects, AHistoryWith) {
  EXPECT_THAT(checked(edited(GetParam().from, GetParam().to)).breaches(),
              Contains(testing::Field(&Breach::promise, GetParam().broken)));
}

using enum Promise;

const std::vector<Edit> kEdits = {
    {"SuccessOnlyOnANodeThatThenDied", one_outcome, "struck ranks=2",
     "struck ranks=2\nreturned rank=2 life=a comm=world seq=1 error=none members=0-2"},
    {"DifferentCulprits", one_outcome, "culprits=1 output", "culprits=0 output"},
    {"DataLeftByAFailure", nothing_partial, "output=zeroed", "output=other"},
    {"AChangedInput", nothing_partial, "input=intact", "input=changed"},
    {"ALateWrite", nothing_partial, "counted", "touched when=late"},
    {"AWrongSum", exactly_once, "output=exact", "output=other"},
    {"ASuccessWithoutOneMembersCall", exactly_once,
     "called rank=2 life=b comm=world seq=6 call=allreduce args=8", ""},
    {"BitsThatDifferByRank", same_bits, "intact bits=b", "intact bits=c"},
    {"BitsThatDifferByTime", same_bits, "inputs=i bits=b", "inputs=i bits=c"},
    {"AnEarlyWrite", order, "counted", "touched when=early"},
    {"ASkippedOutcome", order, "returned rank=1 life=a comm=world seq=4", "#"},
    {"ASkippedNumber", order, "seq=6", "seq=7"},
    {"MembersThatShrankSilently", no_silent_shrinking, "membership_changed members=0-1 left=2",
     "none members=0-1"},
    {"AnEvictionWithNoFault", no_silent_shrinking, "struck ranks=2", "struck ranks=1"},
    {"AChangeThatDoesNotAddUp", no_silent_shrinking, "came=2", "came=1-2"},
    {"ASuccessWithoutItsRoot", no_silent_shrinking, "root_gone", "none"},
    {"ALiveRootCalledGone", no_silent_shrinking, "gather root=2", "gather root=1"},
    {"AMinorityThatProceeds", one_map, "members=0-1 left=2", "members=0 left=1-2"},
    {"AnAdmissionWithTheWrongCount", one_map, "next=6 successes=1", "next=6 successes=2"},
    {"AnAdmissionWithTheWrongMembers", one_map, "members=0-2 next=6", "members=1-2 next=6"},
    {"AnOutcomeAfterIsolated", one_map, "rank=1 life=a comm=world seq=4 error=root_gone",
     "rank=1 life=a comm=world seq=4 error=isolated"},
    {"ARerun", no_silent_shrinking, "reruns=0", "reruns=1"},
    {"ALinkConflict", one_map, "conflicts=0", "conflicts=1"},
    {"ASuccessOfCallsThatDisagree", no_hangs, "life=b comm=world seq=6 call=allreduce args=8",
     "life=b comm=world seq=6 call=allreduce args=9"},
    {"AMismatchOfEqualCalls", no_hangs, "broadcast root=1", "broadcast root=0"},
    {"TheWrongRankBlamedForAMismatch", no_hangs, "mismatch members=0-2 culprits=1",
     "mismatch members=0-2 culprits=2"},
    {"DifferentReasons", one_outcome, "bad_root culprits", "bad_type culprits"},
    {"AWrongCallThatSucceeded", no_hangs, "seq=0 call=allreduce",
     "seq=0 wrong=type call=allreduce"},
    {"ARefusalOfRightCalls", no_hangs, " wrong=", " right="},
    {"AWrongRankNotBlamed", no_hangs, "culprits=1,2", "culprits=1"},
    {"AnotherRanksReason", no_hangs, "bad_root", "bad_type"},
    {"ADeadlineThatNobodySet", no_hangs, " deadline=5", ""},
    {"ALateRankNotBlamed", no_hangs, "culprits=1-2", "culprits=2"},
    {"ACallThatNeverReturned", no_hangs, "returned rank=1 life=a comm=world seq=7", "#"},
    {"ARankThatNeverEnded", no_hangs, "ended rank=1", "#"},
};

INSTANTIATE_TEST_SUITE_P(Each, CheckerRejects, testing::ValuesIn(kEdits),
                         [](const auto& edit) { return edit.param.name; });

}  // namespace
}  // namespace gridcast::history
