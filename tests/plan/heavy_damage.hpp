// Draws the sites that are hardest to plan for: thin grids, with many of their nodes dead, and many
// or most of their links cut or slow.
#pragma once

#include <boost/pending/disjoint_sets.hpp>

#include "proofs.hpp"

namespace gridcast::plan::proofs {

class HeavyDamage {
 public:
  HeavyDamage(std::uint64_t seed, int most_nodes, unsigned most_bytes_log2 = 28) : random_(seed) {
    const int rows = one_of({1, 2, 3, 4, 8, 16, 32, 32});
    Shape shape{std::min(rows, most_nodes / 4), 0, one_of({true, true, false})};
    shape.columns = most_nodes / shape.rows / one_of({1, 1, 1, 2});
    if (one_of({true, false})) std::swap(shape.rows, shape.columns);
    const Map uncut =
        damaged(Map(shape), shape.size() * one_of({0, 0, 0, 1, 10, 30}) / 100, 0, random_);
    before = whole(uncut);
    before.forwarding = one_of({Forwarding::router, Forwarding::router, Forwarding::port});
    before.speed.bytes_per_second /= one_of({1, 20, 100});
    if (one_of({true, true, false})) before.placement = Placement::row_on_each_machine(shape);
    const unsigned left_out = one_of({0, 0, 0, 0, 2, 50, 90});
    std::erase_if(before.members, [&, first = before.members.front()](NodeId node) {
      return node != first && happens(left_out);
    });

    const Collective collective = kPlanned[random_() % kPlanned.size()];
    const std::vector<std::string_view> names = algorithm_names(collective);
    const std::string_view asked = names[random_() % names.size()];
    if (one_of({true, false, false}) && asked != "naive") before.algorithms[collective] = asked;
    problem =
        problem_on(before, collective, std::size_t{1} << (9 + random_() % (most_bytes_log2 - 11)),
                   before.members[random_() % before.members.size()],
                   one_of({true, false}) ? &random_ : nullptr);
    after = before;
    before.map = worn(uncut);
    after.map = worn(uncut);
  }

  std::string describe() const {
    const auto damage = [](const Map& map) {
      return fmt::format("{} cut and {} slow", map.cuts().size(), map.rates().slow_links().size());
    };
    return fmt::format("{} of {} bytes over {} of {} live nodes, {}, {}, {} machines, {}, then {}",
                       name(problem.collective), problem.bytes, before.members.size(),
                       before.map.live_count(), before.map.shape().describe(),
                       before.forwarding == Forwarding::port ? "port" : "router",
                       before.placement.machines(), damage(before.map), damage(after.map));
  }

  CommTopology before;
  CommTopology after;  // The same, but for its cuts and rates.
  Problem problem;

 private:
  template <class Value>
  Value one_of(std::initializer_list<Value> values) {
    return values.begin()[random_() % values.size()];
  }
  bool happens(unsigned percent) { return random_() % 100 < percent; }

  // The links that come first make a tree, which is never cut. In order, they make it a comb, whose
  // neighbours are far apart.
  Map worn(Map map) {
    std::vector<Link> links;
    for (const Direction way : one_of({std::array{Direction::east, Direction::south},
                                       std::array{Direction::south, Direction::east}})) {
      for (const NodeId node : map.live_nodes()) {
        if (const auto other = map.across(node, way)) links.emplace_back(node, *other);
      }
    }
    if (one_of({true, true, false})) {
      for (std::size_t i = 1; i < links.size(); ++i)
        std::swap(links[i], links[random_() % (i + 1)]);
    }
    const unsigned cut = one_of({0, 0, 0, 5, 30, 80, 100});
    const unsigned slow = one_of({0, 0, 3, 10, 25, 85, 100});
    const int slow_row = one_of({-1, -1, -1, map.shape().rows / 2});
    const int share = one_of({0, 0, 1, 10, 10, 50});
    boost::disjoint_sets_with_storage<> parts(map.shape().size());
    for (const auto& [one, other] : links) {
      const bool is_spare = parts.find_set(index(one)) == parts.find_set(index(other));
      parts.union_set(index(one), index(other));
      if (is_spare && happens(cut)) {
        map.cut({one, other});
      } else if (happens(slow) ||
                 (map.shape().row(one) == slow_row) != (map.shape().row(other) == slow_row)) {
        map.rates().set({one, other}, Share(share > 0 ? share : one_of({1, 10, 30, 50, 90})));
      }
    }
    const unsigned slow_ports = one_of({0, 0, 0, 10});
    for (const NodeId node : map.live_nodes()) {
      if (happens(slow_ports)) map.rates().set(node, Share(one_of({10, 50})));
    }
    return map;
  }

  MapRandom random_;
};

}  // namespace gridcast::plan::proofs
