#include <gmock/gmock.h>

#include <sstream>

#include "history/checker.hpp"

namespace gridcast::history {
namespace {

// A batch that succeeds, and one in which rank 1 strays at place 1, after rank 0 has gone on.
constexpr std::string_view kSound = R"(
opened rank=0 life=a comm=world roster=0-1 members=0-1 next=0 successes=0
opened rank=1 life=a comm=world roster=0-1 members=0-1 next=0 successes=0
called rank=0 life=a comm=world seq=0 place=0 call=allreduce args=8
called rank=1 life=a comm=world seq=0 place=0 call=allreduce args=8
returned rank=0 life=a comm=world seq=0 provisional=0 error=none members=0-1 output=exact bits=b
returned rank=1 life=a comm=world seq=0 provisional=0 error=none members=0-1 bits=b
called rank=0 life=a comm=world seq=0 place=1 call=batch
called rank=1 life=a comm=world seq=0 place=1 call=batch
returned rank=0 life=a comm=world seq=0 error=none members=0-1
returned rank=1 life=a comm=world seq=0 error=none members=0-1
called rank=0 life=a comm=world seq=1 place=0 call=halo
called rank=1 life=a comm=world seq=1 place=0 call=halo
returned rank=0 life=a comm=world seq=1 provisional=0 error=none members=0-1
returned rank=1 life=a comm=world seq=1 provisional=0 error=none members=0-1
called rank=0 life=a comm=world seq=1 place=1 call=broadcast root=0
called rank=1 life=a comm=world seq=1 place=1 call=halo
returned rank=0 life=a comm=world seq=1 provisional=1 error=none members=0-1
returned rank=1 life=a comm=world seq=1 provisional=1 error=mismatch members=0-1 culprits=1
called rank=0 life=a comm=world seq=1 place=2 call=batch
called rank=1 life=a comm=world seq=1 place=2 call=barrier
returned rank=1 life=a comm=world seq=1 provisional=2 error=mismatch members=0-1 culprits=1
called rank=1 life=a comm=world seq=1 place=3 call=batch
returned rank=0 life=a comm=world seq=1 error=mismatch members=0-1 culprits=1
returned rank=1 life=a comm=world seq=1 error=mismatch members=0-1 culprits=1
ended rank=0 life=a
ended rank=1 life=a
)";

// Once `from` is replaced wherever it stands.
std::set<Promise> broken_with(const std::string& from, const std::string& to,
                              std::string_view history = kSound) {
  Checker checker;
  std::istringstream lines{std::string(history)};
  for (std::string line; std::getline(lines, line);) {
    if (const auto at = line.find(from); at != std::string::npos) line.replace(at, from.size(), to);
    checker.read(line);
  }
  std::set<Promise> broken;
  for (const Breach& breach : checker.breaches()) broken.insert(breach.promise);
  return broken;
}

TEST(BatchChecker, AcceptsRanksThatGotDifferentDistances) {
  EXPECT_THAT(broken_with("", ""), testing::IsEmpty());
}

TEST(BatchChecker, FindsEachWayOfBreakingThePromise) {
  const auto breaks = [](Promise promise, const std::string& from, const std::string& to) {
    EXPECT_THAT(broken_with(from, to), testing::Contains(promise)) << from;
  };
  breaks(Promise::exactly_once, "output=exact", "output=other");
  breaks(Promise::same_bits, "members=0-1 bits=b", "members=0-1 bits=c");
  breaks(Promise::batches, "provisional=2 error=mismatch", "provisional=2 error=none");
  breaks(Promise::batches, "place=3", "place=4");
  breaks(Promise::order, "provisional=2", "provisional=3");
  breaks(Promise::one_outcome, "provisional=1 error=mismatch", "provisional=1 error=refused");
  breaks(Promise::no_hangs, "rank=1 life=a comm=world seq=0 place=0 call=allreduce args=8",
         "rank=1 life=a comm=world seq=0 place=0 call=allreduce args=16");
  breaks(Promise::no_hangs, "rank=1 life=a comm=world seq=0 place=1 call=batch",
         "rank=1 life=a comm=world seq=0 place=1 call=batch wrong=abandoned");
  breaks(Promise::no_hangs, "culprits=1", "culprits=0-1");
  breaks(Promise::no_hangs, "returned rank=0 life=a comm=world seq=1 error", "nothing error");
}

// Ranks 1 and 2 sum along their row in two batches of the world. In the second, rank 2 skips that.
constexpr std::string_view kInner = R"(
opened rank=0 life=a comm=world roster=0-2 members=0-2 next=0 successes=0
opened rank=1 life=a comm=world roster=0-2 members=0-2 next=0 successes=0
opened rank=2 life=a comm=world roster=0-2 members=0-2 next=0 successes=0
opened rank=1 life=a comm=row roster=1-2 members=0-1 next=0 successes=0
opened rank=2 life=a comm=row roster=1-2 members=0-1 next=0 successes=0
called rank=1 life=a comm=world on=row seq=0 place=0 call=allreduce args=8
called rank=2 life=a comm=world on=row seq=0 place=0 call=allreduce args=8
returned rank=1 life=a comm=world on=row seq=0 provisional=0 error=none members=0-1 output=exact bits=b
returned rank=2 life=a comm=world on=row seq=0 provisional=0 error=none members=0-1 bits=b
called rank=0 life=a comm=world seq=0 place=0 call=batch
called rank=1 life=a comm=world seq=0 place=0 call=batch
called rank=2 life=a comm=world seq=0 place=0 call=batch
returned rank=0 life=a comm=world seq=0 error=none members=0-2
returned rank=1 life=a comm=world seq=0 error=none members=0-2
returned rank=2 life=a comm=world seq=0 error=none members=0-2
called rank=1 life=a comm=world on=row seq=1 place=0 call=allreduce args=8
called rank=0 life=a comm=world seq=1 place=0 call=batch
called rank=2 life=a comm=world seq=1 place=0 call=batch
returned rank=1 life=a comm=world on=row seq=1 provisional=0 error=mismatch members=0-2 culprits=2
called rank=1 life=a comm=world seq=1 place=0 call=batch
returned rank=0 life=a comm=world seq=1 error=mismatch members=0-2 culprits=2
returned rank=1 life=a comm=world seq=1 error=mismatch members=0-2 culprits=2
returned rank=2 life=a comm=world seq=1 error=mismatch members=0-2 culprits=2
called rank=1 life=a comm=row seq=0 call=barrier
called rank=2 life=a comm=row seq=0 call=barrier
returned rank=1 life=a comm=row seq=0 error=none members=0-1
returned rank=2 life=a comm=row seq=0 error=none members=0-1
ended rank=0 life=a
ended rank=1 life=a
ended rank=2 life=a
)";

TEST(BatchChecker, HoldsCallsOnOtherCommunicatorsToTheirBatch) {
  EXPECT_THAT(broken_with("", "", kInner), testing::IsEmpty());
  const auto breaks = [](Promise promise, const std::string& from, const std::string& to) {
    EXPECT_THAT(broken_with(from, to, kInner), testing::Contains(promise)) << from;
  };
  breaks(Promise::exactly_once, "output=exact", "output=other");
  breaks(Promise::same_bits, "members=0-1 bits=b", "members=0-1 bits=c");
  breaks(Promise::batches, "members=0-1 bits=b", "members=1 bits=b");
  breaks(Promise::batches, "seq=0 provisional=0", "seq=0");
  breaks(Promise::batches, "seq=0 provisional=0", "seq=1 provisional=0");
  breaks(Promise::batches, "rank=2 life=a comm=world on=row seq=0 place=0 call=allreduce",
         "rank=2 life=a comm=world on=row seq=0 place=0 call=allgather");
  breaks(Promise::batches, "error=mismatch members=0-2 culprits=2", "error=none members=0-2");
  breaks(Promise::one_outcome, "provisional=0 error=mismatch", "provisional=0 error=refused");
  breaks(Promise::no_hangs, "culprits=2", "culprits=0");
  breaks(Promise::no_hangs, "error=mismatch", "error=refused");
  breaks(Promise::order, "comm=row seq=0", "comm=row seq=1");
}

}  // namespace
}  // namespace gridcast::history
