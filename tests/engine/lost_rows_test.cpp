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

// Each fault's endings, with the pieces that it cuts off and that no repair elsewhere could
// replace.
FaultEndings with_needed_pieces(const Job& job) {
  const Nodes live = set_of(job.map.live_nodes());
  const auto grown = [&](Nodes piece) {
    for (Nodes rest = piece; rest != 0; rest &= rest - 1) {
      for (const Direction link : kDirections)
        piece |= bit(job.map.shape().neighbour(node_id(std::countr_zero(rest)), link).value());
    }
    return piece;
  };
  const FaultEndings without = job.in_any_order();
  FaultEndings endings;
  for (const Nodes lost : job.faults()) {
    std::vector<Nodes> pieces;
    Nodes needed = 0;
    for (Nodes rest = live & ~lost; rest != 0; rest &= ~pieces.back()) {
      Nodes& piece = pieces.emplace_back(lowest(rest));
      while ((grown(piece) & rest) != piece) piece = grown(piece) & rest;
      if (std::cmp_greater(std::popcount(grown(piece)), job.map.holders().spares().size()))
        needed |= piece;
    }
    for (const Nodes piece : pieces) {
      if (without.contains(piece)) endings.insert(piece | needed);
    }
    if (without.contains(live & ~lost)) endings.insert(live & ~lost);
  }
  return endings;
}

// Returns how many jobs went on.
int expect_safe_partners(bool keeps_needed_nodes) {
  int jobs = 0;
  for_each_loss([&](const Job& job, Line /*lost*/, bool /*has_its_spares*/) {
    if (!job.map.unheld_homes().empty()) return;  // It waits for a repair, and saves nothing.
    ++jobs;
    const RankTable ranks(job.map, 1);
    const std::vector<Nodes> holders = job.holders();
    FailureDomains domains = job.domains();
    domains.may_keep_needed_nodes = keeps_needed_nodes;
    const std::vector<Rank> partners = choose_partners(ranks, domains);
    std::vector<Nodes> keepers = holders;
    for (Rank rank = 0; rank < ranks.size(); ++rank) keepers[rank] |= holders[partners[rank]];
    for (const auto [of, keeper] : choose_second_partners(ranks, domains, partners))
      keepers[of] |= holders[keeper];
    const FaultEndings endings = keeps_needed_nodes ? with_needed_pieces(job) : job.in_any_order();
    for (Rank rank = 0; rank < ranks.size(); ++rank)
      ASSERT_TRUE(outlives(keepers[rank], endings)) << job << ": rank " << rank;
  });
  return jobs;
}

TEST(ALostRowOrColumn, LeavesACheckpointThatOutlivesAnyFurtherFaultInAnyOrder) {
  EXPECT_GT(expect_safe_partners(false), 250);
}

TEST(ALostRowOrColumn, DoesSoWithNearerPartnersIfNeededNodesAreKept) {
  EXPECT_GT(expect_safe_partners(true), 250);
}

}  // namespace
}  // namespace gridcast::played
