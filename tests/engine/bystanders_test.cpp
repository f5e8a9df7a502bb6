// What one communicator's failures may cost another. Times are on the simulator's virtual clock.
#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

// One failing call of ranks 1 and 2.
using Failing = std::function<void(Communicator& pair, sim::Process& process, const bool& is_over)>;

// How long a column's sum takes while two other ranks keep making such calls.
Duration sum_beside(const Failing& failing, LinkSpeed speed) {
  Duration took{};
  bool is_over = false;
  sim::Simulation simulation(
      {.first_map = Map({4, 4}), .speed = speed}, [&](sim::Process& process) {
        Communicator world = process.join();
        const int colour = world.rank() % 4 == 0 ? 0 : world.rank() < 3 ? 1 : -1;
        std::optional<Communicator> part = world.split("parts", colour).communicator;
        if (colour == 1 && failing) failing(*part, process, is_over);
        if (colour != 0) return;
        std::vector<double> values(2'000'000, 1.0);
        const Time began = process.now();
        EXPECT_TRUE(part->allreduce(std::span(values), std::span(values), Op::sum));
        EXPECT_EQ(std::ranges::count(values, 4.0), std::ssize(values));
        took = std::max(took, process.now() - began);
        is_over = true;
        expect_no_conflict(world);
      });
  simulation.after(10s, [&] { is_over = true; });
  EXPECT_EQ(simulation.run(), std::nullopt);
  return took;
}

void expect_little_delay(const Failing& failing) {
  for (const LinkSpeed speed : {LinkSpeed{}, LinkSpeed{12.5e6, 20us}, LinkSpeed{125e6, 1ms}}) {
    const double alone = std::chrono::duration<double>(sum_beside(nullptr, speed)).count();
    const double beside = std::chrono::duration<double>(sum_beside(failing, speed)).count();
    EXPECT_LT(beside, 1.25 * alone);
  }
}

TEST(Bystanders, AreNotStarvedByADeadlineThatIsMissedAgainAndAgain) {
  expect_little_delay([](Communicator& pair, sim::Process& process, const bool& is_over) {
    while (pair.rank() == 1 && !is_over) process.sleep(10ms);
    if (pair.rank() == 0) pair.set_deadline(1ms);
    while (pair.barrier().error() == Error::deadline_missed) {
    }
  });
}

TEST(Bystanders, AreNotStarvedByRepeatedMismatchesOrRefusals) {
  for (const Rank wrong_root : {1, -1}) {
    expect_little_delay([&](Communicator& pair, sim::Process& /*process*/, const bool& is_over) {
      std::array value = {0};
      while (!pair.broadcast(std::span(value), pair.rank() == 0 || is_over ? 0 : wrong_root)) {
      }
    });
  }
}

}  // namespace
}  // namespace gridcast
