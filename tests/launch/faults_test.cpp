#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "launch/launcher.hpp"

namespace gridcast::launch {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// One node runs `script` in its state folder. After each line that it prints, the next fault
// strikes; after the last, the job stops.
class Script : public LauncherObserver {
 public:
  Script(const std::string& script, std::vector<Fault> faults)
      : faults_(std::move(faults)),
        launcher_(
            {.map = Map({1, 2}),
             .program = {"sh", "-c",
                         "[ $GRIDCAST_RANK = 0 ] || exec sleep 9999; cd $GRIDCAST_STATE/node-0;" +
                             script + "; sleep 9999"}},
            *this) {
    launcher_.run();
  }

  void wrote(const ProcessInfo& /*process*/, OutputStream stream, std::string_view line) override {
    if (stream == OutputStream::error) return;
    lines.emplace_back(line);
    times.push_back(std::chrono::steady_clock::now());
    if (lines.size() > faults_.size()) return launcher_.stop();
    const Fault& fault = faults_[lines.size() - 1];
    launcher_.strike(fault);
    if (!fault.links.empty()) launcher_.strike({.kind = FaultKind::restart, .nodes = {node_id(0)}});
  }

  std::vector<std::string> lines;
  std::vector<Time> times;

 private:
  std::vector<Fault> faults_;
  Launcher launcher_;
};

Fault restart(Disk disk) {
  return {.kind = FaultKind::restart, .nodes = {node_id(0)}, .disk = disk};
}

TEST(Restart, FindsTheDiskThatWasAskedFor) {
  const Script script(
      "before=$(cat file); printf x >> file; echo \"<$before>\"",
      {restart(Disk::kept), restart(Disk::kept), restart(Disk::stale), restart(Disk::empty)});
  EXPECT_THAT(script.lines, ElementsAre("<>", "<x>", "<xx>", "<x>", "<>"));
}

TEST(Restart, FindsACorruptFileOfTheSameSize) {
  const Script script(
      "[ -e file ] || printf original > file; echo $(grep -c original file; wc -c < file)",
      {restart(Disk::corrupt)});
  EXPECT_THAT(script.lines, ElementsAre("1 8", "0 8"));
}

TEST(Restart, CannotWriteToAFullDiskUntilTheNextRestart) {
  if (::geteuid() == 0 && std::system("unshare --mount true") != 0) {
    GTEST_SKIP() << "root ignores a read-only folder, and may not mount here";
  }
  const Script script("touch $$ && echo written || echo refused",
                      {restart(Disk::full), restart(Disk::kept)});
  EXPECT_THAT(script.lines, ElementsAre("written", "refused", "written"));
}

TEST(Cut, OutlastsARestartUntilItIsHealed) {
  const std::vector<Link> link = {{node_id(1), node_id(0)}};
  const Script script("echo \"<$GRIDCAST_SILENT_CUT>\"",
                      {{.kind = FaultKind::cut, .links = link, .one_way = true},
                       {.kind = FaultKind::cut, .links = link},
                       {.kind = FaultKind::heal, .links = link}});
  EXPECT_THAT(script.lines, ElementsAre("<>", "<1>0>", "<0>1,1>0>", "<>"));
}

TEST(Impairment, OutlastsARestartUntilItIsHealed) {
  const std::vector<Link> link = {{node_id(1), node_id(0)}};
  const Script script("echo \"<$GRIDCAST_IMPAIR>\"",
                      {{.kind = FaultKind::corrupt, .links = link, .share = 0.01},
                       {.kind = FaultKind::slow, .links = link, .share = 0.5},
                       {.kind = FaultKind::heal, .links = link}});
  EXPECT_THAT(script.lines, ElementsAre("<>", "<0-1:10000:1000000:0ns:0ns>",
                                        "<0-1:10000:500000:0ns:0ns>", "<0-1:0:1000000:0ns:0ns>"));
}

TEST(Pause, StopsTheProcessAndThenWakesIt) {
  const Script script("trap 'echo woken' CONT; echo up; sleep 9999 & wait",
                      {{.kind = FaultKind::pause, .nodes = {node_id(0)}, .duration = 300ms}});
  ASSERT_GE(script.lines.size(), 2);
  EXPECT_EQ(script.lines[1], "woken");
  EXPECT_GE(script.times[1] - script.times[0], 300ms);
}

TEST(Pause, DoesNotHoldTheProcessThatReplacesTheSleeper) {
  struct Replacing : LauncherObserver {
    void wrote(const ProcessInfo& process, OutputStream /*stream*/,
               std::string_view /*line*/) override {
      replacement_ran = process.start > 0;
      if (replacement_ran) return launcher.stop();
      launcher.strike({.kind = FaultKind::pause, .nodes = {node_id(0)}, .duration = 1h});
      launcher.strike(restart(Disk::kept));
      launcher.after(30s, [this] { launcher.stop(); });
    }
    bool replacement_ran = false;
    Launcher launcher{{.map = Map({1, 1}), .program = {"sh", "-c", "sleep 0.2; echo; sleep 9999"}},
                      *this};
  } job;
  job.launcher.run();
  EXPECT_TRUE(job.replacement_ran);
}

std::vector<std::string> drawn(std::uint64_t seed) {
  RandomFaults faults(Map({4, 4}), {.seed = seed}, 50);
  std::vector<std::string> all;
  while (const auto next = faults.next()) {
    all.push_back(std::to_string(next->after.count()) + next->fault.describe());
  }
  return all;
}

TEST(RandomFaults, ReplayFromTheirSeed) {
  EXPECT_EQ(drawn(1), drawn(1));
  EXPECT_NE(drawn(1), drawn(2));
}

TEST(RandomFaults, LeaveAConnectedMajorityAndAreAllRepaired) {
  for (const Shape shape : {Shape{1, 5, false}, Shape{2, 2}, Shape{3, 4, false}, Shape{8, 8}}) {
    RandomFaults faults(Map(shape), {.mean_gap = 100ms}, 1500);
    std::set<NodeId> dead;
    std::set<Link> cut;
    while (const auto next = faults.next()) {
      const Fault& fault = next->fault;
      if (fault.kind == FaultKind::kill) dead.insert(fault.nodes[0]);
      if (fault.kind == FaultKind::restart) dead.erase(fault.nodes[0]);
      if (strikes_links(fault.kind) && !passes(fault.kind)) cut.insert(fault.links[0]);
      if (fault.kind == FaultKind::heal) cut.erase(fault.links[0]);
      Map map(shape);
      for (const NodeId node : dead) map.set_live(node, false);
      for (const Link& link : cut) map.cut(link);
      ASSERT_TRUE(map.connected() && 2 * map.live_count() > shape.size()) << shape.describe();
    }
    EXPECT_TRUE(dead.empty() && cut.empty());
  }
}

}  // namespace
}  // namespace gridcast::launch
