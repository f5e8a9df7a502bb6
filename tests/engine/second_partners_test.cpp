#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;

enum class Saves : std::uint8_t { blocking, by_request };

void restore_at(sim::Process& process, Communicator& world, std::array<Duration, 2> times,
                std::vector<int>& cells, const std::vector<int>& saved) {
  for (const Duration when : times) {
    if (process.now() > sim::kStart + when) continue;
    process.sleep(sim::kStart + when - process.now());
    std::ranges::fill(cells, -1);
    EXPECT_EQ(world.barrier().error(), Error::restore_needed);
    EXPECT_TRUE(world.restore({{"cells", cells}}));
    EXPECT_EQ(cells, saved);
  }
}

// One dies every 10 s. They are then restarted, with those that were left out.
void die_in_turn(sim::Simulation& simulation, Duration when, const std::vector<int>& nodes,
                 const std::vector<int>& left_out) {
  for (const int node : nodes) {
    simulation.after(when, [&simulation, node] { simulation.kill(node_id(node)); });
    when += 10s;
  }
  for (const std::vector<int>& some : {nodes, left_out}) {
    for (const int node : some)
      simulation.after(when, [&simulation, node] { simulation.restart(node_id(node)); });
  }
}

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
    restore_at(process, world, {60s, 120s}, cells, saved);
    ++finished;
  });
  die_in_turn(simulation, 1s, {4, 5, 6, 7}, {0, 1, 2, 3});
  die_in_turn(simulation, 61s, {7, 6, 5, 4}, {8, 9, 10, 11});
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(finished, 24);
}

TEST(SecondPartners, KeepABlockingSaveWhicheverSideOfAMeshGoesOn) {
  outlive_the_middle_machine_twice(Saves::blocking, false);
}

TEST(SecondPartners, KeepARequestOfUnequalStatesWhicheverSideOfAMeshGoesOn) {
  outlive_the_middle_machine_twice(Saves::by_request, true);
}

// A rank of the middle machine has two second partners. That machine dies so that a corner goes on,
// and after the restore so that the bottom does. There is no save in between.
TEST(SecondPartners, OfADamagedMeshKeepEachStateWhicheverPieceGoesOn) {
  const Shape shape{4, 4, false};
  Map map(shape);
  map.cut(node_id(1), Direction::east);
  const sim::Setup setup{.first_map = map,
                         .ranks_per_node = 2,
                         .placement = Placement::spread(shape, 3),
                         .keeps_checkpoints = true};
  int finished = 0;
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    const std::vector<int> saved(10 + world.rank(), 100 + world.rank());
    std::vector<int> cells = saved;
    if (!world.rejoined()) {
      EXPECT_TRUE(world.save({{"cells", cells}}));
    }
    restore_at(process, world, {100s, 200s}, cells, saved);
    ++finished;
  });
  die_in_turn(simulation, 1s, {7, 8, 9, 10, 6}, {2, 3, 11, 12, 13, 14, 15});
  die_in_turn(simulation, 101s, {6, 7, 8, 9, 10}, {0, 1, 2, 3, 4, 5});
  EXPECT_EQ(simulation.run(), std::nullopt);
  EXPECT_EQ(finished, 32);
}

}  // namespace
}  // namespace gridcast
