#include "verifier/specification.hpp"

#include <algorithm>

namespace gridcast::verifier {
namespace {

bool contains(plan::Range outer, plan::Range inner) {
  return inner.offset >= outer.offset && inner.offset <= outer.end() &&
         inner.size <= outer.end() - inner.offset;
}

void check_problem(const plan::CommTopology& topology, const plan::Problem& problem) {
  using enum Collective;
  const auto is_one_of = [&](std::initializer_list<Collective> listed) {
    return std::ranges::count(listed, problem.collective) > 0;
  };
  if (is_one_of({barrier, split, leave})) reject(Flaw::malformed, "this collective has no plan");
  if (is_one_of({halo, exchange, alltoall, alltoallv}) != (problem.trades != nullptr))
    reject(Flaw::malformed, "exchanges have trades, and nothing else does");
  if (problem.element == 0) reject(Flaw::malformed, "an element has no bytes");
  if (is_one_of({broadcast, scatter, gather, reduce}) &&
      !std::ranges::binary_search(topology.members, problem.root)) {
    reject(Flaw::malformed, "the root is not a member");
  }
  if (is_one_of({scatter, gather, allgather, reduce_scatter}) &&
      problem.blocks.size() != topology.members.size()) {
    reject(Flaw::malformed, "{} blocks for {} members", problem.blocks.size(),
           topology.members.size());
  }
  for (const NodeId listener : problem.listeners) {
    if (!is_one_of({broadcast, allgather, allreduce, reduce, reduce_scatter}))
      reject(Flaw::malformed, "this collective has no result to listen to");
    if (!topology.map.live(listener) || topology.map.holders().home_held_by(listener))
      reject(Flaw::malformed, "{} listens, but is not idle",
             topology.map.shape().describe(listener));
  }
}

}  // namespace

std::vector<NodeId> nodes_with_programs(const plan::CommTopology& topology,
                                        const plan::Problem& problem) {
  std::vector<NodeId> nodes = topology.members;
  nodes.insert(nodes.end(), problem.listeners.begin(), problem.listeners.end());
  return nodes;
}

// The one combined value of each byte, as the first member that holds it has it.
class Specification::Results {
 public:
  Results(const plan::CommTopology& topology, const TermTable& terms)
      : topology_(topology), terms_(terms) {}

  // What is wrong with the piece as a result, or nothing.
  std::string objection(const TermRange& piece) {
    for (std::size_t done = 0; done < piece.size;) {
      const TermRange rest = piece.part(done, piece.size - done);
      const auto known = agreed_.read({rest.origin, rest.size});
      if (!known) return adopt(rest);
      if (known->piece.term != piece.term) {
        const std::string miscounted = miscount(piece.term);
        return miscounted.empty() ? "are combined in another order than elsewhere" : miscounted;
      }
      done += known->piece.size;
    }
    return {};
  }

  std::uint64_t fingerprint(plan::Range whole) const {
    std::uint64_t all = 0;
    while (const auto next = whole.size > 0 ? agreed_.read(whole) : std::nullopt) {
      all = mix(mix(all, next->end()), terms_.fingerprint(next->piece.term));
      whole = {next->end(), whole.end() - next->end()};
    }
    return all;
  }

 private:
  // Each member's demands are checked in ascending order, so nothing is known beyond a gap.
  std::string adopt(const TermRange& piece) {
    agreed_.write({.offset = piece.origin, .piece = piece});
    const auto [entry, is_new] = miscounts_.try_emplace(piece.term);
    if (is_new) entry->second = miscount(piece.term);
    return entry->second;
  }

  std::string miscount(Term term) const {
    const auto wrong = terms_.miscount(term);
    if (!wrong) return {};
    return fmt::format("{} the input of {}", wrong->missing ? "lack" : "repeat",
                       topology_.map.shape().describe(topology_.members[wrong->member]));
  }

  const plan::CommTopology& topology_;
  const TermTable& terms_;
  Output agreed_;
  std::map<Term, std::string> miscounts_;
};

Specification::Specification(const plan::CommTopology& topology, const plan::Problem& problem)
    : topology_(topology), problem_(problem), nodes_(nodes_with_programs(topology, problem)) {
  check_problem(topology, problem);
  for (const NodeId member : topology.members) {
    const std::optional<NodeId> home = topology.map.holders().home_held_by(member);
    if (!home) reject(Flaw::malformed, "{} holds no ranks", topology.map.shape().describe(member));
    homes_.push_back(*home);
  }
  if (problem.blocks.size() == homes_.size()) {
    std::vector<NodeId> in_order = homes_;
    std::ranges::sort(in_order);
    for (const NodeId home : homes_)
      blocks_.push_back(
          problem.blocks[std::ranges::lower_bound(in_order, home) - in_order.begin()]);
  }
  if (problem.trades) lay_out_trades();
  if (problem.collective == Collective::halo) check_sides();
  for (std::size_t member = 0; member < nodes_.size(); ++member) {
    room_.push_back(room(member));
  }
}

bool Specification::holds(std::size_t member, plan::Range range) const {
  if (is_listener(member)) return false;
  if (problem_.trades) return contains({0, input_bytes_[member]}, range);
  switch (problem_.collective) {
    case Collective::broadcast:
    case Collective::scatter:
      return is_root(member) && contains(whole(), range);
    case Collective::gather:
    case Collective::allgather:
      return contains(blocks_[member], range);
    default:
      return contains(whole(), range);
  }
}

bool Specification::has_room(std::size_t member, plan::Range range) const {
  return std::ranges::any_of(room_[member],
                             [&](plan::Range room) { return contains(room, range); });
}

std::uint64_t Specification::check(const std::vector<Output>& outputs,
                                   const TermTable& terms) const {
  Results results(topology_, terms);
  for (std::size_t member = 0; member < outputs.size(); ++member) {
    for (const Demand& demand : demands(member)) check(member, demand, outputs[member], results);
  }
  return results.fingerprint(whole());
}

std::optional<std::size_t> Specification::member_at(std::optional<NodeId> node) const {
  if (!node || !std::ranges::binary_search(topology_.members, *node)) return std::nullopt;
  return std::ranges::lower_bound(topology_.members, *node) - topology_.members.begin();
}

std::vector<plan::Range> Specification::room(std::size_t member) const {
  std::vector<plan::Range> ranges;
  for (const Demand& demand : demands(member)) {
    if (!ranges.empty() && ranges.back().end() == demand.range.offset) {
      ranges.back().size += demand.range.size;
    } else {
      ranges.push_back(demand.range);
    }
  }
  return ranges;
}

std::vector<Specification::Demand> Specification::demands(std::size_t member) const {
  using Demands = std::vector<Demand>;
  if (problem_.trades) return traded_[member];
  switch (problem_.collective) {
    case Collective::broadcast:
      return {{whole(), member_at(problem_.root)}};
    case Collective::scatter:
      return {{blocks_[member], member_at(problem_.root)}};
    case Collective::gather:
      return is_root(member) ? all_blocks() : Demands{};
    case Collective::allgather:
      return all_blocks();
    case Collective::reduce:
      return is_root(member) || is_listener(member) ? Demands{{whole()}} : Demands{};
    case Collective::allreduce:
      return {{whole()}};
    default:  // reduce_scatter
      return {{is_listener(member) ? whole() : blocks_[member]}};
  }
}

std::vector<Specification::Demand> Specification::all_blocks() const {
  std::vector<Demand> all;
  all.reserve(blocks_.size());
  for (const plan::Range block : blocks_) all.push_back({block, all.size()});
  std::ranges::stable_sort(
      all, {}, [](const Demand& block) { return std::pair(block.range.offset, block.range.size); });
  return all;
}

// The one whose halo, sent in this direction, reaches `member`.
std::optional<std::size_t> Specification::member_behind(std::size_t member,
                                                        Direction direction) const {
  const Shape& shape = topology_.map.shape();
  const Holders& holders = topology_.map.holders();
  // By coordinates and not by links, since a torus wraps even where it has no wrap link.
  constexpr std::array<std::pair<int, int>, 4> kTravel = {{{0, 1}, {1, 0}, {0, -1}, {-1, 0}}};
  const auto [down, across] = kTravel.at(index(direction));
  NodeId home = homes_[member];
  do {
    const int row = shape.row(home) - down;
    const int column = shape.column(home) - across;
    const bool is_inside = row >= 0 && row < shape.rows && column >= 0 && column < shape.columns;
    if (!is_inside && !shape.wrap) return std::nullopt;
    home = shape.node((row + shape.rows) % shape.rows, (column + shape.columns) % shape.columns);
  } while (holders.is_spare(home));
  return member_at(holders.holder(home));
}

// A halo's trades are the planner's own work, so they need a proof too.
void Specification::check_sides() const {
  for (std::size_t member = 0; member < traded_.size(); ++member) {
    std::map<std::size_t, std::size_t> due;
    std::map<std::size_t, std::size_t> traded;
    for (const Direction direction : kDirections) {
      if (const auto from = member_behind(member, direction))
        due[*from] += problem_.bytes / kDirections.size();
    }
    for (const Demand& demand : traded_[member])
      traded[demand.copy_of.value()] += demand.range.size;
    if (traded == due) continue;
    reject(Flaw::wrong_output, "{} does not get a side from each of its neighbours",
           topology_.map.shape().describe(topology_.members[member]));
  }
}

// A member's trade with itself is first in its input and its output. The list's order gives the
// rest.
void Specification::lay_out_trades() {
  const plan::Trades& trades = *problem_.trades;
  if (!std::ranges::is_sorted(trades.list)) reject(Flaw::malformed, "the trades are out of order");
  input_bytes_.resize(topology_.members.size());
  traded_.resize(topology_.members.size());
  for (const bool with_itself : {true, false}) {
    for (const plan::Trade& trade : trades.list) {
      if ((trade.from == trade.to) != with_itself) continue;
      const auto from = member_at(trade.from);
      const auto to = member_at(trade.to);
      if (!from || !to) reject(Flaw::malformed, "an end of a trade is not a member");
      const std::size_t bytes = trade.elements * problem_.unit;
      std::vector<Demand>& received = traded_[*to];
      const std::size_t offset = received.empty() ? 0 : received.back().range.end();
      received.push_back({{offset, bytes}, from, input_bytes_[*from]});
      input_bytes_[*from] += bytes;
    }
  }
}

void Specification::check(std::size_t member, const Demand& demand, const Output& output,
                          Results& results) const {
  const Shape& shape = topology_.map.shape();
  const auto fail = [&](plan::Range range, std::string_view what) {
    reject(Flaw::wrong_output, "{} of the output of {} {}", describe(range),
           shape.describe(nodes_[member]), what);
  };
  for (plan::Range rest = demand.range; rest.size > 0;) {
    const auto found = output.read(rest);
    if (!found) return fail(rest, "begin with a byte that is never written");
    const TermRange& piece = found->piece;
    const plan::Range range{rest.offset, piece.size};
    if (piece.term == kGarbage) fail(range, "combine different parts of the vector");
    if (piece.origin != demand.origin + (range.offset - demand.range.offset)) {
      fail(range, fmt::format("hold {} instead", describe({piece.origin, piece.size})));
    }
    if (!demand.copy_of) {
      if (const std::string wrong = results.objection(piece); !wrong.empty()) fail(range, wrong);
    } else if (piece.term != TermTable::input(*demand.copy_of)) {
      fail(range, "are not the input of " + shape.describe(topology_.members[*demand.copy_of]));
    }
    rest = {range.end(), rest.size - range.size};
  }
}

}  // namespace gridcast::verifier
