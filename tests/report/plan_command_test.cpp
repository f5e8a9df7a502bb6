#include "../launch/shell.hpp"

namespace gridcast::report {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

using PlanCommand = launch::Shell;

TEST_F(PlanCommand, DrawsTheRootTheDamageAndTheLinksInUse) {
  const Result result =
      run("gridcast plan --grid 2x3 --wrap false --dead 5 --cut 0-1 --algorithm spanning-tree");
  EXPECT_EQ(result.code, 0);
  EXPECT_THAT(result.output, AllOf(HasSubstr("  0 R//o ⇒o\n"
                                             "    ⇓   ⇑\n"
                                             "  1 o ⇒o  x\n"),
                                   HasSubstr("Why  "), HasSubstr("Verified")));
}

TEST_F(PlanCommand, ShowsWhereNaiveCollidesAndThatTreeDoesNot) {
  EXPECT_THAT(run("gridcast plan --grid 32x32 --algorithm naive").output,
              AllOf(HasSubstr("at most 16 senders on a link"), HasSubstr("CONFLICT"),
                    Not(HasSubstr("Verified"))));
  EXPECT_THAT(run("gridcast plan --grid 32x32 --algorithm tree").output, HasSubstr("Verified"));
}

TEST_F(PlanCommand, VerifiesEveryStepOfTheMainJobAtFullSize) {
  EXPECT_EQ(run("gridcast plan " HERE "/../../workloads/stratus-forge.toml --json |"
                "jq -c 'map(.verified and .relayed_bytes == 0)'")
                .output,
            "[true,true,true,true]\n");
}

TEST_F(PlanCommand, PlansRowsTogetherWithSeveralRanksOnANode) {
  EXPECT_EQ(run("gridcast plan " HERE "/eventful.toml --ranks-per-node 3 --dead 7 --json |"
                "jq -c '[length, all(.verified), ([.[2].flows[].from] | unique | length)]'")
                .output,
            "[3,true,35]\n");
}

// A broadcast does not look into its elements, but the engine still splits it only between them.
TEST_F(PlanCommand, SplitsAVectorWhereTheEngineDoes) {
  EXPECT_EQ(run("gridcast plan --grid 1x3 --bytes 80kB --algorithm scatter-collect --json |"
                "jq -c '[.[0].flows[].bytes % 8] | unique'")
                .output,
            "[0]\n");
}

TEST_F(PlanCommand, CountsTheBytesThatCrossBetweenMachines) {
  EXPECT_EQ(run("gridcast plan --grid 4x1 --wrap false --bytes 1MB --machines 2 --json "
                "--algorithm spanning-tree | jq -c '.[0].machines | map([.bytes_in, .bytes_out])'")
                .output,
            "[[0,1000000],[1000000,0]]\n");
}

TEST_F(PlanCommand, SaysWhetherTheWindowOutlastsADeadNode) {
  const std::string job = "gridcast plan " HERE "/../../workloads/stratus-forge.toml --grid 8x8 ";
  EXPECT_THAT(run(job + "--machines 8 --bandwidth 2Gbit/s").output,
              testing::ContainsRegex("one node dead: .* keeps the window of 6 s \\(node"));
  EXPECT_THAT(run(job + "--machines 8 --machine-bandwidth 500Mbit/s").output,
              testing::ContainsRegex("one node dead: .* misses the window"));
}

TEST_F(PlanCommand, RefusesBadInputInOneLine) {
  for (const char* flags : {"--root 64", "--op barrier", "--bytes lots", "--bytes 900000GB",
                            "--dead 64", "--machines 65", "--algorithm quick", "missing.toml"}) {
    const Result result = run(std::string("gridcast plan ") + flags);
    EXPECT_EQ(result.code, 2) << flags;
    EXPECT_EQ(std::ranges::count(result.output, '\n'), 1) << result.output;
  }
}

}  // namespace
}  // namespace gridcast::report
