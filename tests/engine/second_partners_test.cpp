#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

enum class Saves : std::uint8_t { blocking, by_request };

// The middle machine of a 6x2 mesh dies from its top, and after the restore from its bottom. The
// side that was left out is restarted too, and there is no save in between.
void outlive_the_middle_machine_twice(Saves saves, bool sizes_differ) {
  const Shape shape{6, 2, false};
  const sim::Setup setup{.first_map = Map(shape),
                         .ranks_per_node = 2,
                         .placement = Placement::spread(shape, 3),
                         .keeps_checkpoints = true};
  int finished = 0;
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    const std::vector<int> saved(sizes_differ ? 10 + world.rank() : 10, 100 + world.rank());
    std::vector<int> cells(saved.size());
    const RankState state{{"cells", cells}};
    EXPECT_EQ(world.rejoined(), process.incarnation() > 0);
    if (!world.rejoined()) {
      EXPECT_TRUE(world.save(state));
      std::ranges::copy(saved, cells.begin());
      EXPECT_TRUE(saves == Saves::blocking ? world.save(state) : world.start_save(state).wait());
    }
    for (const Duration when : {60s, 120s}) {
      if (process.now() > sim::kStart + when) continue;
      process.sleep(sim::kStart + when - process.now());
      std::ranges::fill(cells, -1);
      EXPECT_EQ(world.barrier().error(), Error::restore_needed);
      EXPECT_TRUE(world.restore(state));
      EXPECT_EQ(cells, saved);
    }
    ++finished;
  });
  const auto strike = [&](Duration when, std::array<int, 4> middle, int first_left_out) {
    for (int turn = 0; turn < 4; ++turn) {
      simulation.after(when + turn * 10s,
                       [&, node = middle[turn]] { simulation.kill(node_id(node)); });
      for (const int node : {middle[turn], first_left_out + turn})
        simulation.after(when + 40s, [&, node] { simulation.restart(node_id(node)); });
    }
  };
  strike(1s, {4, 5, 6, 7}, 0);
  strike(61s, {7, 6, 5, 4}, 8);
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(finished, 24);
}

TEST(SecondPartners, KeepABlockingSaveWhicheverSideOfAMeshGoesOn) {
  outlive_the_middle_machine_twice(Saves::blocking, false);
}

TEST(SecondPartners, KeepARequestOfUnequalStatesWhicheverSideOfAMeshGoesOn) {
  outlive_the_middle_machine_twice(Saves::by_request, true);
}

}  // namespace
}  // namespace gridcast
