// Takes each row and each column from small tori, gives out the ranks and chooses the partners as a
// job does, and then plays every further fault.
#include <gtest/gtest.h>

#include "../grid/played_faults.hpp"
#include "grid/second_partners.hpp"
#include "membership/takeover.hpp"

namespace gridcast::played {
namespace {

struct Line {
  bool is_row;
  int number;

  bool has(const Shape& shape, NodeId node) const {
    return (is_row ? shape.row(node) : shape.column(node)) == number;
  }
};

Map torus_with(const Shape& shape, const std::vector<Line>& spare_lines) {
  Map map(shape);
  std::vector<NodeId> spares = map.live_nodes();
  std::erase_if(spares, [&](NodeId node) {
    return std::ranges::none_of(spare_lines, [&](Line line) { return line.has(shape, node); });
  });
  map.set_holders(Holders(spares));
  return map;
}

Job after_losing(const Map& whole, Line lost) {
  const Placement machines = Placement::row_on_each_machine(whole.shape());
  membership::Decision decision{.dead = whole.live_nodes()};
  std::erase_if(decision.dead, [&](NodeId node) { return !lost.has(whole.shape(), node); });
  membership::give_out_ranks(decision, whole, machines, {});
  return {membership::map_of(decision, whole), machines};
}

void for_each_loss(const std::function<void(const Job&, Line lost, bool has_its_spares)>& check) {
  for (std::uint16_t rows = 4; rows <= 7; ++rows) {
    for (std::uint16_t columns = 4; columns <= 6; ++columns) {
      const Line row{true, rows - 1};
      const Line column{false, columns - 1};
      for (const std::vector<Line>& spares : {std::vector{row}, {column}, {row, column}}) {
        const Map whole = torus_with({rows, columns}, spares);
        for (int at = 0; at < rows + columns; ++at) {
          const Line lost{at < rows, at < rows ? at : at - rows};
          check(after_losing(whole, lost), lost,
                std::ranges::count(spares, lost.is_row, &Line::is_row) > 0);
        }
      }
    }
  }
}

TEST(ALostRowOrColumn, GoesWholeToTheSpareOneOfItsKind) {
  for_each_loss([](const Job& job, Line lost, bool has_its_spares) {
    if (!has_its_spares) return;
    const Shape& shape = job.map.shape();
    EXPECT_TRUE(job.map.unheld_homes().empty()) << job;
    for (const auto& [home, holder] : job.map.holders().moves()) {
      EXPECT_EQ(holder, lost.is_row ? shape.node(shape.rows - 1, shape.column(home))
                                    : shape.node(shape.row(home), shape.columns - 1))
          << job;
    }
  });
}

TEST(ALostRowOrColumn, LeavesACheckpointThatOutlivesAnyFurtherFaultInAnyOrder) {
  int jobs = 0;
  for_each_loss([&](const Job& job, Line /*lost*/, bool /*has_its_spares*/) {
    if (!job.map.unheld_homes().empty()) return;  // It waits for a repair, and saves nothing.
    ++jobs;
    const RankTable ranks(job.map, 1);
    const std::vector<Nodes> holders = job.holders();
    const std::vector<Rank> partners = choose_partners(ranks, job.domains());
    std::vector<Nodes> keepers = holders;
    for (Rank rank = 0; rank < ranks.size(); ++rank) keepers[rank] |= holders[partners[rank]];
    for (const auto [of, keeper] : choose_second_partners(ranks, job.domains(), partners))
      keepers[of] |= holders[keeper];
    const FaultEndings endings = job.in_any_order();
    for (Rank rank = 0; rank < ranks.size(); ++rank)
      ASSERT_TRUE(outlives(keepers[rank], endings)) << job << ": rank " << rank;
  });
  EXPECT_GT(jobs, 250);
}

}  // namespace
}  // namespace gridcast::played
