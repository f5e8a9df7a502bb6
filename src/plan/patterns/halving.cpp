#include "plan/patterns/halving.hpp"

#include <algorithm>
#include <numeric>

#include "plan/algorithm.hpp"
#include "plan/commit_trees.hpp"

namespace gridcast::plan {
namespace {

constexpr std::size_t kMostBytes = 1 << 20;  // Longer parts leave the cache between two stages.
constexpr std::size_t kLongestElement = 1024;
constexpr int kLongestSide = 8;
constexpr std::size_t kLargestPacket = 128 << 10;  // It is still in the cache when it is added.
constexpr double kSecondsOfWrite = 16e-6;          // With its read, and the library's own time.
constexpr double kChildrenOnPath = 1.5;            // Of a spanning tree's nodes, on average.
constexpr double kUsualRate = 10e9 / 8;

struct Line {
  std::vector<NodeId> nodes;
  bool is_ring = false;

  int size() const { return static_cast<int>(nodes.size()); }
  bool are_all_neighbours() const { return size() <= (is_ring ? 3 : 2); }
  // The others, as one path from a place toward each side.
  std::array<std::vector<NodeId>, 2> arms(int place) const {
    const int onward = is_ring ? size() / 2 : size() - 1 - place;
    std::array<std::vector<NodeId>, 2> found;
    for (int hops = 0; hops <= onward; ++hops) found[0].push_back(nodes[(place + hops) % size()]);
    for (int hops = 0; hops < size() - onward; ++hops)
      found[1].push_back(nodes[(place + size() - hops) % size()]);
    return found;
  }
};

using Stage = std::vector<Line>;  // All of one length. Each member is in one.

// None, unless the members fill a small rectangle.
struct Stages : std::vector<Stage> {
  explicit Stages(const PlanContext& context) {
    const Shape& shape = context.shape();
    const std::vector<NodeId>& members = context.members();
    const int top = shape.row(members.front());
    const int left = shape.column(members.front());
    const int rows = shape.row(members.back()) - top + 1;
    const int columns = shape.column(members.back()) - left + 1;
    const auto is_inside = [&](NodeId node) {
      return shape.column(node) >= left && shape.column(node) < left + columns;
    };
    if (std::max(rows, columns) > kLongestSide || rows * columns != std::ssize(members) ||
        !std::ranges::all_of(members, is_inside)) {
      return;
    }
    Stage of_rows(rows, {.is_ring = shape.wrap && columns == shape.columns});
    Stage of_columns(columns, {.is_ring = shape.wrap && rows == shape.rows});
    for (const NodeId node : members) {
      of_rows[shape.row(node) - top].nodes.push_back(node);
      of_columns[shape.column(node) - left].nodes.push_back(node);
    }
    add(std::move(of_rows));
    add(std::move(of_columns));
  }

  void add(Stage lines) {
    if (lines.front().size() == 1) return;
    if (lines.front().size() != 4 || !lines.front().is_ring) return push_back(std::move(lines));
    for (const auto& pairs : kPairsOfFour) {
      Stage& stage = emplace_back();
      for (const Line& ring : lines) {
        for (const auto& [one, other] : pairs)
          stage.push_back({.nodes = {ring.nodes[one], ring.nodes[other]}});
      }
    }
  }
};

double rate_of(const CommTopology& topology) {
  return topology.speed.is_guess ? kUsualRate : topology.speed.bytes_per_second;
}

// What each node does if the first `cutting` stages cut the vector.
struct Effort {
  Effort(const Stages& stages, std::size_t cutting, std::size_t whole) : cutting(cutting) {
    for (std::size_t at = 0; at < stages.size(); ++at) {
      const Line& line = stages[at].front();
      const int passes = at < cutting ? 2 : 1;
      if (at < cutting) pieces *= line.size();
      steps += passes * (line.is_ring ? line.size() / 2 : line.size() - 1);
      writes += passes * (line.size() - 1);
      bytes += passes * (line.size() - 1) * static_cast<double>(divide_up(whole, pieces));
    }
  }

  double seconds(double rate) const { return writes * kSecondsOfWrite + bytes / rate; }

  std::size_t cutting;
  std::size_t pieces = 1;
  double steps = 0;
  double writes = 0;
  double bytes = 0;
};

Effort least_effort(const PlanContext& context, const Problem& problem) {
  const auto& stages = context.layout<Stages>();
  const double rate = rate_of(context.topology());
  Effort best(stages, stages.size(), problem.bytes);
  if (problem.is_custom) return best;
  for (std::size_t at = stages.size(); at > 0 && stages[at - 1].front().are_all_neighbours();
       --at) {
    const Effort rival(stages, at - 1, problem.bytes);
    if (rival.seconds(rate) < best.seconds(rate)) best = rival;
  }
  return best;
}

// The bytes of a part before each stage that cuts, and after the last. Each of those, and the
// packet, divides all that are longer. So no piece has to be copied together from two packets.
struct Sizes {
  Sizes(const PlanContext& context, const Problem& problem) {
    const Effort effort = least_effort(context, problem);
    const std::size_t share = divide_up(problem.bytes, effort.pieces);
    const std::size_t packets = divide_up(share, kLargestPacket);
    // Nodes with link threads may halve a packet twice.
    const std::size_t grain = problem.element * (share / packets > 1024 * problem.element ? 4 : 1);
    packet = divide_up(share, packets * grain) * grain;
    parts.assign(effort.cutting + 1, packet * divide_up(share, packet));
    for (std::size_t at = effort.cutting; at > 0; --at) {
      if (parts[at] <= kLargestPacket) packet = parts[at];
      parts[at - 1] = parts[at] * context.layout<Stages>()[at - 1].front().size();
    }
  }

  std::vector<std::size_t> parts;
  std::size_t packet = 0;
};

// A *value* is the local node's part, as streams that are still to be added from left to right.
class Writer {
 public:
  explicit Writer(Plan& plan) : plan_(plan) {}

  Flows sum_toward_owners(const Line& line, const std::vector<Range>& pieces, const Flows& value) {
    Plan::LaneWriter dealing = plan_.lane(is_in(line) ? plan_.self() : line.nodes.front());
    std::vector<FlowStep> deals;  // By owner.
    Flows own;
    for (int owner = 0; owner < line.size(); ++owner) {
      const Range piece = pieces[owner];
      const auto deal = [&](Flow to) {
        deals.push_back({.range = piece, .from = value, .to = {to}});
        return to;
      };
      if (plan_.shows(line.nodes[owner])) own = {deal(local(piece))};
      for (const std::vector<NodeId>& arm : line.arms(owner)) {
        std::optional<Flow> last;
        for (std::size_t hops = arm.size() - 1; hops > 0; --hops) {
          const Flow next = flow(arm[hops], arm[hops - 1], piece);
          if (plan_.shows(arm[hops]) && last) {
            add_lane({.range = piece, .from = {*last, deal(local(piece))}, .to = {next}});
          } else if (plan_.shows(arm[hops])) {
            deal(next);
          }
          last = next;
        }
        if (last && plan_.shows(line.nodes[owner])) own.push_back(*last);
      }
    }
    if (!is_in(line)) return own;
    for (const int owner : order_of_dealing(line, value)) dealing.add(deals[owner]);
    return own;
  }

  Flows trade_whole(const Line& line, Range part, const Flows& value) {
    Flows terms;
    Flows to;
    for (const NodeId sender : line.nodes) {
      for (const NodeId receiver : line.nodes) {
        if (sender == receiver && !plan_.shows(sender)) continue;
        const Flow between = sender == receiver ? local(part) : flow(sender, receiver, part);
        if (plan_.shows(sender)) to.push_back(between);
        if (plan_.shows(receiver)) terms.push_back(between);
      }
    }
    if (is_in(line)) add_lane({.range = part, .from = value, .to = to});
    return terms;
  }

  // The last stage writes the output, and gives no value.
  Flows spread(const Line& line, const std::vector<Range>& pieces, const Flows& value,
               bool is_last) {
    Flows totals;
    for (int owner = 0; owner < line.size(); ++owner) {
      FlowStep move{.range = pieces[owner], .from = value, .keep = is_last};
      for (const std::vector<NodeId>& arm : line.arms(owner)) {
        for (std::size_t hops = 1; hops < arm.size(); ++hops) {
          const Flow next = flow(arm[hops - 1], arm[hops], move.range);
          if (plan_.shows(arm[hops - 1])) move.to.push_back(next);
          if (plan_.shows(arm[hops])) move.from = {next};
        }
      }
      if (!is_in(line)) continue;
      totals.push_back(move.from.front());
      if (!is_last && move.to.empty()) continue;
      if (!is_last) move.to.push_back(totals.back() = local(move.range));
      add_lane(move);
    }
    return is_in(line) && !is_last ? Flows{join(pieces, totals)} : Flows();
  }

  bool is_in(const Line& line) const { return std::ranges::count(line.nodes, plan_.self()) > 0; }
  void add_lane(const FlowStep& move) { plan_.lane(plan_.self()).add(move); }

 private:
  // A piece waits to be whole at each hop, so those with the farthest to go should leave first. But
  // only the input can be read in any order.
  std::vector<int> order_of_dealing(const Line& line, const Flows& value) const {
    std::vector<int> owners(line.size());
    std::iota(owners.begin(), owners.end(), 0);
    if (value != Flows{Flow::input} || line.are_all_neighbours()) return owners;
    const auto place = std::ranges::find(line.nodes, plan_.self()) - line.nodes.begin();
    std::ranges::stable_sort(owners, std::greater(), [&](int owner) {
      const auto hops = std::abs(owner - place);
      return line.is_ring ? std::min(hops, line.size() - hops) : hops;
    });
    return owners;
  }

  // So that they go on in one write.
  Flow join(const std::vector<Range>& pieces, const Flows& totals) {
    const Flow joined = local({0, pieces.back().end() - pieces.front().offset});
    Plan::LaneWriter lane = plan_.lane(plan_.self());
    for (std::size_t at = 0; at < pieces.size(); ++at)
      lane.add({.range = pieces[at], .from = {totals[at]}, .to = {joined}});
    return joined;
  }

  // No writer ever waits for credit.
  std::size_t window(Range range) const { return divide_up(range.size, plan_.packet_bytes()) + 1; }
  Flow local(Range range) { return plan_.local(window(range)); }
  Flow flow(NodeId from, NodeId to, Range range) {
    return plan_.flow(from, to, range.size, window(range));
  }

  Plan& plan_;
};

// The last ones may be short or empty.
std::vector<Range> cut(Range part, int count, std::size_t size) {
  std::vector<Range> pieces;
  for (std::size_t offset = part.offset; std::ssize(pieces) < count; offset = pieces.back().end())
    pieces.push_back({offset, std::min(size, part.end() - offset)});
  return pieces;
}

}  // namespace

std::optional<Cost> cost_of_halving(const PlanContext& context, const Problem& problem) {
  if (problem.bytes == 0 || problem.bytes > kMostBytes || problem.element > kLongestElement ||
      context.layout<Stages>().empty()) {
    return std::nullopt;
  }
  const Effort effort = least_effort(context, problem);
  const auto packet = static_cast<double>(std::min(Sizes(context, problem).packet, problem.bytes));
  return Cost{.port_bytes = effort.bytes,
              .depth = 1,
              .hops = effort.steps,
              .least_packet = packet,
              .largest_packet = packet};
}

std::string_view choice_for_middle_length(const PlanContext& context, const Problem& problem) {
  constexpr std::size_t kShort = 1024;
  // Beyond this, a ring's further steps cost little, and a cut slows it less.
  constexpr double kMostSendingForSteps = 30;
  // A pipeline's further packets would cost more than they let overlap.
  constexpr double kMostWritesForWhole = 4;
  // A piece waits to be whole at each hop of a long line, while the next port stands idle.
  constexpr double kMostWritesForRelayedPiece = 4;
  const bool is_rooted = is_one_piece(problem.collective);
  if ((!is_rooted && problem.collective != Collective::allreduce) || problem.bytes <= kShort ||
      context.topology().forwarding != Forwarding::port || !cost_of_halving(context, problem)) {
    return {};
  }
  const double sending = static_cast<double>(problem.bytes) / rate_of(context.topology());
  if (is_rooted) return sending <= kMostWritesForWhole * kSecondsOfWrite ? "spanning-tree" : "";
  const double steps_of_ring = 2.0 * static_cast<double>(context.members().size() - 1);
  if (sending > kMostSendingForSteps * steps_of_ring * kSecondsOfWrite) return {};

  // With longer lines the commit follows trees, and data that does so too hides half of a crossing.
  bool commits_along_trees = false;
  double crossing = 0;
  double sending_piece = sending;
  for (const Stage& stage : context.layout<Stages>()) {
    commits_along_trees = commits_along_trees || !stage.front().are_all_neighbours();
    sending_piece /= stage.front().size();
    if (!stage.front().are_all_neighbours() && !context.topology().speed.is_guess &&
        sending_piece > kMostWritesForRelayedPiece * kSecondsOfWrite) {
      return {};
    }
    crossing += stage.front().size() - stage.front().size() % 2;
  }
  const double by_tree = crossing * (kSecondsOfWrite / 2 + kChildrenOnPath * sending);
  const double by_halving = least_effort(context, problem).seconds(rate_of(context.topology()));
  return commits_along_trees && by_tree < by_halving ? "spanning-tree" : "halving";
}

void sum_by_halving(Plan& plan) {
  const PlanContext& context = plan.context();
  const auto& stages = context.layout<Stages>();
  const std::vector<std::size_t> sizes = Sizes(context, plan.problem()).parts;
  const std::size_t cutting = sizes.size() - 1;
  // Each member's, before each stage.
  std::vector parts(cutting + 1, std::vector(context.members().size(), plan.whole()));
  const auto part_of = [&](const Line& line, std::size_t at) {
    return parts[std::min(at, cutting)][context.place(line.nodes.front())];
  };
  const auto pieces_of = [&](const Line& line, std::size_t at) {
    return cut(part_of(line, at), line.size(), sizes[at + 1]);
  };
  Writer writer(plan);
  Flows value = {Flow::input};
  const auto write_stage = [&](std::size_t at, const auto& write_line) {
    for (const Line& line : stages[at]) {
      const Flows next = write_line(line);
      if (writer.is_in(line)) value = next;
    }
  };

  for (std::size_t at = 0; at < stages.size(); ++at) {
    write_stage(at, [&](const Line& line) {
      if (at >= cutting) return writer.trade_whole(line, part_of(line, at), value);
      const std::vector<Range> pieces = pieces_of(line, at);
      for (int owner = 0; owner < line.size(); ++owner)
        parts[at + 1][context.place(line.nodes[owner])] = pieces[owner];
      return writer.sum_toward_owners(line, pieces, value);
    });
  }
  for (std::size_t at = cutting; at-- > 0;) {
    write_stage(at, [&](const Line& line) {
      return writer.spread(line, pieces_of(line, at), value, at == 0);
    });
  }
  if (cutting == 0) writer.add_lane({.range = plan.whole(), .from = value, .keep = true});
}

}  // namespace gridcast::plan
