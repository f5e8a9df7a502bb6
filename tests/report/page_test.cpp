// The report, in headless Chromium.
#include "../launch/shell.hpp"

namespace gridcast::report {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class Page : public launch::Shell {
 protected:
  void bench(const std::string& result, const std::string& options = "") const {
    run(fmt::format("gridcast bench {}/eventful.toml --simulate --json {} {}", HERE, result,
                    options));
  }

  // What visitor.js sees, and whatever the page says on its console.
  std::string visit(const std::string& results) const {
    constexpr auto kScript = R"sh(
      gridcast report {} -o page.html
      {{ echo '<script>'; cat {}/visitor.js; echo '</script>'; }} >> page.html
      HOME=$PWD chromium --headless --no-sandbox --disable-gpu --disable-background-networking \
        --enable-logging=stderr --dump-dom "file://$PWD/page.html" 2> log
      grep CONSOLE log)sh";
    return run(fmt::format(kScript, results, HERE)).output;
  }
};

TEST_F(Page, ShowsLoadsFaultsMapsAndDetoursWithoutTheNetwork) {
  bench("result.json", "--algorithm allreduce=snake");
  EXPECT_THAT(visit("result.json"),
              AllOf(HasSubstr("The report is at file://"), HasSubstr("drawn 3 of 3"),
                    HasSubstr("requests 0"), HasSubstr("Timestep 1: kill node 20"),
                    HasSubstr("Timestep 1: map 2"),
                    ContainsRegex("map 2 \\(35 nodes\\): All stages[^\n]* detour"),
                    HasSubstr("next new Stage 1"), HasSubstr("back same"),
                    HasSubstr("node 0 at (0,0)\neast: "), Not(HasSubstr("CONSOLE"))));
}

TEST_F(Page, GivesAVerdictAndLetsAScheduleBeZoomedAndDragged) {
  bench("result.json");
  EXPECT_THAT(visit("result.json"),
              AllOf(HasSubstr("the least that the links allow, with 0 link conflicts."),
                    HasSubstr("zoom new Rows 2 to 4, columns 2 to 4"),
                    HasSubstr("drag Rows 2 to 4, columns 3 to 5")));
}

TEST_F(Page, ClaimsNoCountOfConflictsWithEmulationOff) {
  bench("result.json", "--emulate false");
  EXPECT_THAT(visit("result.json"),
              AllOf(ContainsRegex("not measured\\s+link conflicts"), Not(HasSubstr("0 conflicts")),
                    Not(HasSubstr("CONSOLE"))));
}

TEST_F(Page, ShowsWhoHoldsWhichRankAndHowFarBehindTheJobWas) {
  run(fmt::format(
      "(cat {}/eventful.toml; echo; echo '[checkpoint]'; echo 'bytes = 80000'; echo 'every = 2') > "
      "saves.toml\n"
      "gridcast bench saves.toml --simulate --spares column --window 1ms --json result.json",
      HERE));
  EXPECT_THAT(visit("result.json"),
              AllOf(HasSubstr("drawn 4 of 4"), HasSubstr("5 of 6 spares left"),
                    HasSubstr("node 23 at (3,5) holds rank 17, from node 20 at (3,2)"),
                    ContainsRegex("s\\s+most behind the clock"), Not(HasSubstr("CONSOLE"))));
}

TEST_F(Page, NamesABadLink) {
  bench("result.json");
  run(R"sh(jq '.bad_links = [{link: [0, 1], health: "slow", first_timestep: 1, last_timestep: 2}]' \
           result.json > slow.json)sh");
  EXPECT_THAT(visit("slow.json"),
              AllOf(HasSubstr("node 0 at (0,0) and node 1 at (0,1) was slow from timestep 1 to 2"),
                    ContainsRegex("0\\s+reruns"), Not(HasSubstr("CONSOLE"))));
}

TEST_F(Page, SaysWhyTimestepsWereSlowAndListsTheMachines) {
  run(fmt::format("gridcast bench {}/eventful.toml --bandwidth 300Mbit/s --json result.json",
                  HERE));
  run(R"sh(jq '.summary.causes = ["timestep 1: stolen CPU"] | .machine_names = ["ocean7"] |
              .slow_timesteps = [{timestep: 1, causes: [{machine: 0, text: "stolen CPU"}]}] |
              .timesteps[].machines.rows[0][1] = 0.33' result.json > slow.json
           jq 'del(.slow_timesteps, .summary.causes, .timesteps[].machines)' slow.json > old.json)sh");
  EXPECT_THAT(visit("slow.json"),
              AllOf(HasSubstr("timestep 1: stolen CPU"),
                    ContainsRegex("0 \\(ocean7\\)\\s+33%.*\\s1\n"), Not(HasSubstr("CONSOLE"))));
  EXPECT_THAT(visit("old.json"), AllOf(HasSubstr("from before causes"), Not(HasSubstr("CONSOLE"))));
}

TEST_F(Page, PutsTwoResultsSideBySide) {
  bench("ours.json");
  bench("naive.json", "--algorithm broadcast=naive");
  EXPECT_THAT(visit("ours.json naive.json"),
              AllOf(HasSubstr("drawn 6 of 6"), HasSubstr("time axes 1"),
                    ContainsRegex("A timestep of eventful takes .* the least that the links "
                                  "allow.* with the naive tree.* as long"),
                    Not(HasSubstr("CONSOLE"))));
}

TEST_F(Page, ShowsHostileTextAsText) {
  bench("result.json");
  run(R"sh(jq --arg attack '</script><!--<script>console.log(1)</script><img src=x>' \
           '(.workload.name, .faults[].kind, .recoveries[].cause, .timesteps[].steps[].algorithm,
             .problems[0], .summary.causes[0], .workload.algorithms.broadcast) = $attack' result.json > hostile.json)sh");
  EXPECT_THAT(visit("hostile.json"),
              AllOf(HasSubstr("scripts 4, images 0"), HasSubstr("&lt;img src=x&gt; node 20"),
                    Not(HasSubstr("CONSOLE"))));
}

TEST_F(Page, RefusesATruncatedFileAndWritesNothing) {
  bench("result.json");
  const Result result = run("head -c 2000 result.json > cut.json; gridcast report cut.json; ls");
  EXPECT_THAT(result.output, AllOf(HasSubstr("may be truncated"), Not(HasSubstr("report.html"))));
}

// Each field in turn gets values of the wrong type or size. No crash and no other code will do.
TEST_F(Page, RefusesForeignFilesOrShowsThem) {
  bench("result.json", "--grid 5x5");
  const Result result = run(R"sh(
    jq -c '.links |= .[:1] | . as $all | (paths | select(all(.[]; type == "string" or . == 0)))
           as $path | (null, -1, 4e9) as $value | $all | setpath($path; $value)' result.json |
      split -l 1 -a 3 - foreign-
    echo '[]' > foreign-list; head -c 99 /dev/urandom > foreign-noise
    for file in foreign-*; do gridcast report $file >/dev/null 2>> errors; echo $?; done | sort -u
    grep -vc 'is not a result of' errors)sh");
  EXPECT_EQ(result.output, "0\n2\n0\n");
}

}  // namespace
}  // namespace gridcast::report
