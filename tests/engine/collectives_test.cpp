#include <numeric>

#include "simulated_job.hpp"

namespace gridcast {
namespace {

using Values = std::vector<std::int64_t>;

std::int64_t value(Rank rank, std::size_t at) { return rank * 1'000'003LL + at * 7 + 1; }

Values values(Rank rank, std::size_t count, std::size_t from = 0) {
  Values all(count);
  for (std::size_t i = 0; i < count; ++i) all[i] = value(rank, from + i);
  return all;
}

Values sums(const Communicator& group, std::size_t count, std::size_t from = 0) {
  Values all(count);
  for (const Rank rank : group.members()) {
    for (std::size_t i = 0; i < count; ++i) all[i] += value(rank, from + i);
  }
  return all;
}

void check_vectors(Communicator& group, std::size_t count, Rank root) {
  const Values mine = values(group.rank(), count);
  Values field = mine;
  ASSERT_TRUE(group.broadcast(std::span(field), root));
  EXPECT_EQ(field, values(root, count));

  Values total(count);
  ASSERT_TRUE(group.allreduce(std::span(mine), std::span(total), Op::sum));
  EXPECT_EQ(total, sums(group, count));

  Values in_place = mine;
  ASSERT_TRUE(group.reduce(std::span(in_place), std::span(in_place), Op::sum, root));
  EXPECT_EQ(in_place, group.rank() == root ? total : mine);
}

void check_blocks(Communicator& group, std::size_t scale, Rank root) {
  std::vector<std::size_t> counts(group.size());
  for (Rank rank = 0; rank < group.size(); ++rank) counts[rank] = scale * ((rank * 5 + 1) % 4) / 8;
  std::vector<std::size_t> offsets{0};
  std::partial_sum(counts.begin(), counts.end(), std::back_inserter(offsets));
  const std::size_t count = counts[group.rank()];
  const std::size_t offset = offsets[group.rank()];
  const Values whole = values(group.rank(), offsets.back());

  Values block(count);
  ASSERT_TRUE(group.reduce_scatter(std::span(whole), std::span(block), Op::sum, counts));
  EXPECT_EQ(block, sums(group, count, offset));
  ASSERT_TRUE(group.scatter(std::span(whole), std::span(block), root, counts));
  EXPECT_EQ(block, values(root, count, offset));

  const Values untouched(whole.size(), -1);
  Values expected = untouched;
  for (const Rank rank : group.members()) {
    std::ranges::copy(values(root, counts[rank], offsets[rank]), expected.begin() + offsets[rank]);
  }
  Values gathered = untouched;
  ASSERT_TRUE(group.gather(std::span(block), std::span(gathered), root, counts));
  EXPECT_EQ(gathered, group.rank() == root ? expected : untouched);
  gathered = untouched;
  ASSERT_TRUE(group.allgather(std::span(block), std::span(gathered), counts));
  EXPECT_EQ(gathered, expected);
}

void check_all(Communicator& group) {
  const std::vector<Rank> members = group.members();
  for (const std::size_t count : {0, 1, 37, 60'001}) {
    const Rank root = members[count % members.size()];
    check_vectors(group, count, root);
    check_blocks(group, count, root);
  }
}

sim::Setup damaged() {
  Map map(Shape{5, 6});
  for (const int node : {0, 8, 15}) map.set_live(node_id(node), false);
  map.cut({node_id(2), node_id(3)});
  map.cut({node_id(20), node_id(26)});
  return {.first_map = map};
}

class Collectives : public testing::TestWithParam<sim::Setup> {};

TEST_P(Collectives, AreExactOnTheWorld) { simulate(GetParam(), check_all); }

TEST_P(Collectives, AreExactOnRowsColumnsAndColours) {
  simulate(GetParam(), [](Communicator& world) {
    std::vector<Communicator> groups = {
        world.split_rows().communicator.value(), world.split_columns().communicator.value(),
        world.split("thirds", world.rank() % 3, -world.rank()).communicator.value(), world};
    for (Communicator& group : groups) check_all(group);
  });
}

TEST_P(Collectives, OverlapAcrossCommunicatorsInAnyOrder) {
  simulate(GetParam(), [](Communicator& world) {
    std::vector<Communicator> groups = {world, world.duplicate("twin").communicator.value(),
                                        world.split("odd", world.rank() % 2).communicator.value()};
    std::rotate(groups.begin(), groups.begin() + world.rank() % 3, groups.end());
    constexpr std::size_t kCount = 200'000;
    std::vector<Values> data;
    std::vector<Request> requests;
    for (Communicator& group : groups) {
      const std::span field(data.emplace_back(values(group.rank(), kCount)));
      requests.push_back(group.start(
          Communicator::typed(Collective::broadcast, field, field, group.members().back())));
    }
    for (std::size_t i = 0; i < groups.size(); ++i) {
      EXPECT_TRUE(requests[i].wait());
      EXPECT_EQ(data[i], values(groups[i].members().back(), kCount));
    }
  });
}

void check_halo(Communicator& world, const Map& map, std::size_t length, bool in_place) {
  constexpr std::array<Position, 4> kSteps = {{{0, 1}, {1, 0}, {0, -1}, {-1, 0}}};
  const Grid grid = world.grid();
  const Position here = world.position(world.rank());
  const Values mine = values(world.rank(), 4 * length);
  Values got = in_place ? mine : Values(mine.size(), -1);
  Values expected = got;
  for (const Direction side : kDirections) {
    const int row = here.row + kSteps.at(index(side)).row;
    const int column = here.column + kSteps.at(index(side)).column;
    if (!grid.wrap && (row < 0 || row >= grid.rows || column < 0 || column >= grid.columns))
      continue;
    const int node =
        (row + grid.rows) % grid.rows * grid.columns + (column + grid.columns) % grid.columns;
    if (!map.live(node_id(node))) continue;
    const Rank rank = node * grid.ranks_per_node + world.rank() % grid.ranks_per_node;
    std::ranges::copy(values(rank, length, index(opposite(side)) * length),
                      expected.begin() + index(side) * length);
  }
  ASSERT_TRUE(world.halo(std::span(in_place ? got : mine), std::span(got)));
  EXPECT_EQ(got, expected) << map.shape().describe() << ", rank " << world.rank();
}

TEST_P(Collectives, TradeHalosWithLiveNeighboursOnly) {
  const sim::Setup& setup = GetParam();
  simulate(setup, [&](Communicator& world) { check_halo(world, setup.first_map, 5000, false); });
}

TEST(Halos, WrapOnAThinTorusAndNotOnAThinMesh) {
  std::vector<Map> maps;
  for (const auto& [rows, columns] : {std::pair{1, 1}, {1, 2}, {2, 1}, {1, 4}, {4, 1}, {2, 2}}) {
    for (const bool wrap : {true, false}) maps.emplace_back(Shape{rows, columns, wrap});
  }
  for (const Shape shape : {Shape{1, 4}, Shape{2, 2}, Shape{2, 3}, Shape{3, 2}}) {
    maps.emplace_back(shape).set_live(node_id(1), false);
    maps.emplace_back(shape).cut(node_id(0), Direction::east);
    if (shape.rows > 1) maps.emplace_back(shape).cut(node_id(0), Direction::south);
  }
  for (const Map& map : maps) {
    for (const auto& [ranks, forwarding] :
         {std::pair{1, Forwarding::router}, {2, Forwarding::port}}) {
      sim::Setup setup{.first_map = map};
      setup.ranks_per_node = ranks;
      setup.forwarding = forwarding;
      simulate(setup, [&](Communicator& world) {
        for (const std::size_t length : {1, 20'000}) {
          for (const bool in_place : {false, true}) check_halo(world, map, length, in_place);
        }
      });
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Grids, Collectives,
                         testing::Values(sim::Setup{.first_map = Map({1, 1}), .ranks_per_node = 3},
                                         sim::Setup{.first_map = Map({1, 5, false})},
                                         sim::Setup{Map({2, 2})}, sim::Setup{Map({4, 4})},
                                         sim::Setup{Map({5, 3, false})},
                                         sim::Setup{.first_map = Map({3, 4}), .ranks_per_node = 2},
                                         sim::Setup{.first_map = Map({4, 5}), .emulated = false},
                                         damaged()),
                         [](const testing::TestParamInfo<sim::Setup>& grid) {
                           const Shape shape = grid.param.first_map.shape();
                           return std::to_string(shape.rows) + "x" + std::to_string(shape.columns);
                         });

}  // namespace
}  // namespace gridcast
