#include <gmock/gmock.h>
#include <sys/stat.h>

#include "hand_started_job.hpp"

namespace gridcast::runtime {
namespace {

using testing::AllOf;
using testing::Each;
using testing::HasSubstr;

constexpr int kKilled = 128 + SIGKILL;

class OverEachTransport : public testing::TestWithParam<std::string> {
 protected:
  static config::SettingTexts with_transport(config::SettingTexts texts = {}) {
    texts["transport"] = GetParam() == "tcp" ? "tcp" : "auto";
    texts["emulate"] = GetParam() == "unpaced" ? "false" : "true";
    return texts;
  }
};

TEST_P(OverEachTransport, NodesFindEachOtherInAnyOrder) {
  HandStartedJob job("3x3", with_transport());
  for (const Rank rank : {4, 0, 8}) {
    job.start(rank);
    job.await(rank, [](const bootstrap::AdminReply& reply) { return reply.status.has_value(); });
  }
  EXPECT_THAT(job.start_the_rest(), Each("joined"));
  EXPECT_THAT(job.all_do("sum 1"), Each("right"));
  EXPECT_THAT(job.all_do("sum 500000"), Each("right"));
  EXPECT_EQ(job.ranks.at(4).memory_map().find("gridcast-link") != std::string::npos,
            GetParam() == "memory");
  EXPECT_THAT(job.finish(), Each(0));
}

TEST_P(OverEachTransport, CorruptPacketIsSentAgainUnderTheSameMap) {
  HandStartedJob job("2x2", with_transport());
  job.start_the_rest();
  for (const Direction side : {Direction::east, Direction::south})
    job.ask(0, bootstrap::CorruptPacket{side});
  EXPECT_THAT(job.all_do("broadcast 4000000"), Each("right"));
  const engine::Status status = job.ask(0).status.value_or(engine::Status());
  EXPECT_GT(status.resent_bytes, 0U);
  EXPECT_EQ(status.epoch, Epoch{1});
  EXPECT_TRUE(status.dead.empty());
}

// With a timeout this long, only the refused connection can tell the others.
TEST_P(OverEachTransport, KilledNodeIsKnownGoneAndComesBack) {
  HandStartedJob job("2x3", with_transport({{"suspicion-timeout", "3600s"}}));
  job.start_the_rest();
  for (const Rank victim : {0, 5}) {
    job.ranks.erase(victim);
    EXPECT_THAT(job.all_do("sum 10"), Each(HasSubstr("left")));
    EXPECT_THAT(job.all_do("sum 10"), Each("right"));
    EXPECT_EQ(job.start(victim).hear(), "rejoined");
    // Admission places the newcomer after the collective that its return fails.
    auto newcomer = job.ranks.extract(victim);
    EXPECT_THAT(job.all_do("sum 10"), Each(HasSubstr("came")));
    job.ranks.insert(std::move(newcomer));
    EXPECT_THAT(job.all_do("sum 100000"), Each("right"));
  }
}

TEST_P(OverEachTransport, OneWayCutOnlyDelays) {
  HandStartedJob job("2x2", with_transport());
  job.start_the_rest();
  job.ask(1, bootstrap::SilentCut{node_id(0), node_id(1)});
  EXPECT_THAT(job.all_do("sum 100000"), Each("right"));
  job.await(2, [](const bootstrap::AdminReply& reply) { return reply.status->cuts.size() == 1; });
  job.ask(1, bootstrap::SilentCut{node_id(0), node_id(1), false});
  job.await(2, [](const bootstrap::AdminReply& reply) { return reply.status->cuts.empty(); });
  EXPECT_THAT(job.all_do("sum 100000"), Each("right"));
}

TEST_P(OverEachTransport, FurtherRanksTakePartWithTheirOwnOperation) {
  HandStartedJob job("1x2", with_transport({{"ranks-per-node", "3"}}));
  EXPECT_THAT(job.start_the_rest(), Each("joined"));
  for (const char* work : {"sum 3", "sum 300000", "custom 300000", "broadcast 3000000"}) {
    EXPECT_THAT(job.all_do(work), Each("right")) << work;
  }
  EXPECT_THAT(job.finish(), Each(0));
}

INSTANTIATE_TEST_SUITE_P(Processes, OverEachTransport, testing::Values("memory", "tcp", "unpaced"),
                         [](const auto& test) { return test.param; });

TEST(Processes, OneProcessNeedsNoSettings) {
  StartedRank alone({}, "");
  alone.tell("sum 1000");
  alone.dismiss();
  EXPECT_EQ(alone.hear(), "joined");
  EXPECT_EQ(alone.hear(), "right");
  EXPECT_EQ(alone.wait(), 0);
}

TEST(Processes, NodeWorksWhileItsProgramDoesSomethingElse) {
  HandStartedJob job("1x3", {{"wrap", "false"}});
  job.start_the_rest();
  EXPECT_THAT(job.all_do("sum 10"), Each("right"));
  for (auto& [rank, process] : job.ranks) process.tell(rank == 1 ? "start 0" : "barrier 0");
  EXPECT_THAT(job.hear_all(), testing::ElementsAre("right", "started", "right"));
}

TEST(Processes, IsolatedIsFinalAndTheCallNeverRunsOnFreedBuffers) {
  HandStartedJob job("1x2", {{"ranks-per-node", "2"}, {"isolation-timeout", "100ms"}});
  job.start_the_rest();
  job.ask(0, bootstrap::SilentCut{node_id(0), node_id(1)});
  EXPECT_THAT(job.all_do("sum 100000"), Each(HasSubstr("too long without a majority")));
  job.ask(0, bootstrap::SilentCut{node_id(0), node_id(1), false});
  EXPECT_THAT(job.all_do("sum 100000"), Each(HasSubstr("too long without a majority")));
  EXPECT_THAT(job.finish(), Each(0));
}

TEST(Processes, ACallFromAnotherThreadDoesNotCrashARankThatIsExiting) {
  HandStartedJob job("1x2", {{"isolation-timeout", "1s"}});
  job.start_the_rest();
  job.ranks.at(0).tell("straggle 100");
  EXPECT_EQ(job.ranks.at(0).hear(), "straggling");
  job.ranks.at(0).dismiss();
  std::this_thread::sleep_for(std::chrono::milliseconds(400));
  EXPECT_THAT(job.finish(), Each(0));
}

TEST(Processes, ForkedChildLeavesItsParentsNodeAlone) {
  HandStartedJob job("1x2", {{"ranks-per-node", "2"}});
  job.start_the_rest();
  EXPECT_THAT(job.all_do("fork 0"), Each("forked"));
  EXPECT_THAT(job.all_do("sum 1000"), Each("right"));
}

TEST(Processes, ProgramsRoundingModeChangesNoBit) {
  HandStartedJob job("2x2");
  job.start_the_rest();
  EXPECT_THAT(job.all_do("round-up 0"), Each("right"));
}

TEST(Processes, ExchangeReplacesAddressesAndKey) {
  HandStartedJob job("2x2", {{"ranks-per-node", "2"}});
  for (Rank rank = 0; rank < 8; ++rank) {
    job.start(rank, {{"addresses", ""}, {"key-file", ""}}, job.folder.path());
  }
  EXPECT_THAT(job.hear_all(), Each("joined"));
  EXPECT_THAT(job.all_do("sum 10000"), Each("right"));
}

TEST(Processes, EachSideMayHaveItsOwnAddress) {
  HandStartedJob job("1x2", {{"emulate", "false"}, {"job-name", "two address files"}});
  std::vector<config::NodeAddress> wiring = job.addresses;
  wiring[1].sides[Direction::west] = config::loopback_addresses(1).front().main;
  config::write_addresses(job.folder.path() / "wiring", wiring);
  job.start(1, {{"addresses", job.folder.path() / "wiring"}});
  wiring[1].main.host = "unreachable.invalid";
  config::write_addresses(job.folder.path() / "wires-only", wiring);
  job.start(0, {{"addresses", job.folder.path() / "wires-only"}});
  EXPECT_THAT(job.hear_all(), Each("joined"));
}

TEST(Processes, DeathOfAnyRankEndsItsWholeNode) {
  for (const Rank victim : {6, 7}) {
    HandStartedJob job("1x3", {{"ranks-per-node", "3"}});
    job.start_the_rest();
    job.ranks.at(victim).signal(SIGKILL);
    for (const Rank rank : {6, 7, 8}) EXPECT_EQ(job.ranks.extract(rank).mapped().wait(), kKilled);
    EXPECT_THAT(job.all_do("sum 10"), Each(HasSubstr("left")));
    EXPECT_THAT(job.all_do("sum 10"), Each("right"));
  }
}

TEST(Processes, MissingRankIsNamed) {
  HandStartedJob job("1x1", {{"ranks-per-node", "2"}, {"start-timeout", "200ms"}});
  EXPECT_THAT(job.start(0).hear(), HasSubstr("waited in vain for rank 1"));
  EXPECT_THAT(job.start(1).hear(), HasSubstr("waited in vain for rank 0"));
}

TEST(Processes, DifferingSettingsAreNamedAtBothEnds) {
  HandStartedJob job("1x2");
  job.start(1, {{"latency", "30us"}});
  EXPECT_THAT(job.start_the_rest(), Each(AllOf(HasSubstr("`latency`"), HasSubstr("30000ns"))));
}

TEST(Processes, StrikeKillsAtItsPoint) {
  HandStartedJob job("1x3");
  job.start(2, {{"strike", "kill:started:2"}});
  job.start_the_rest();
  EXPECT_THAT(job.all_do("sum 10"), Each("right"));
  EXPECT_THAT(job.all_do("sum 10"), testing::ElementsAre(HasSubstr("left"), HasSubstr("left"), ""));
}

TEST(Processes, NothingOnDiskMatters) {
  HandStartedJob job("1x3");
  const std::filesystem::path state = job.folder.path() / "state";
  create_directories(state / "node-0");
  job.folder.write("state/node-0/map.toml", "epoch = 99\ndead = \"1,2\"");
  create_directories(state / "node-1");
  std::filesystem::create_symlink("/dev/full", state / "node-1/map.toml.draft");
  create_directories(state / "node-2");
  mkfifo((state / "node-2/map.toml.draft").c_str(), 0600);  // A write that never returns.
  for (const Rank rank : {0, 1, 2}) job.start(rank, {{"state", state}});
  EXPECT_THAT(job.hear_all(), Each("joined"));
  EXPECT_THAT(job.all_do("sum 1000"), Each("right"));
  EXPECT_THAT(job.finish(), Each(0));
  std::ifstream map(state / "node-0/map.toml");
  EXPECT_THAT(std::string(std::istreambuf_iterator<char>(map), {}), HasSubstr("dead = \"\""));
}

TEST(Processes, BroadcastOfOver2GiBArrivesWhole) {
  HandStartedJob job("1x2", {{"bandwidth", "100Gbit/s"}, {"suspicion-timeout", "60s"}});
  job.start_the_rest();
  EXPECT_THAT(job.all_do("broadcast 2148532224"), Each("right"));
}

}  // namespace
}  // namespace gridcast::runtime
