#include "runtime/planning_thread.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <thread>

namespace gridcast::runtime {
namespace {

using namespace std::chrono_literals;

int own_niceness() { return ::getpriority(PRIO_PROCESS, 0); }

// Returns the planning thread's niceness afterwards.
int niceness_after(const std::function<void()>& work) {
  os::Poller poller;
  PlanningThread planning(poller);
  int niceness = 0;
  bool is_done = false;
  const auto work_and_look = [&] {
    work();
    niceness = own_niceness();
  };
  planning.post(work_and_look, [&] { is_done = true; });
  while (!is_done) {
    poller.wait(os::clock_now() + 5ms);
    planning.hand_over_results();
  }
  return niceness;
}

TEST(PlanningThread, GivesWayToNodesOnceAPlanHasTakenMuchCpu) {
  const int usual = own_niceness();
  if (usual == 19) GTEST_SKIP() << "nothing is nicer";
  const auto spin = [&] {
    for (const Time latest = os::clock_now() + 60s; os::clock_now() < latest;) {
      if (own_niceness() != usual) return;
    }
  };
  EXPECT_GT(niceness_after(spin), usual);
  EXPECT_EQ(own_niceness(), usual);
}

TEST(PlanningThread, KeepsItsShareIfAPlanOnlyWaited) {
  EXPECT_EQ(niceness_after([] { std::this_thread::sleep_for(100ms); }), own_niceness());
}

}  // namespace
}  // namespace gridcast::runtime
