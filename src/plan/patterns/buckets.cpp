#include "plan/patterns/buckets.hpp"

#include <algorithm>
#include <cmath>

#include "plan/patterns/pieces.hpp"
#include "plan/patterns/relayed_rings.hpp"

namespace gridcast::plan {
namespace {

// How a closed column adds up its nodes' sums. It is part of the order of summing.
enum class ColumnOrder : std::uint8_t {
  round,      // Once round the column, and the totals go on the same way.
  both_ends,  // From both ends to the middle, which is the same row in every column.
  staggered,  // The same, but each column has its ends at a row of its own.
};

struct Pace {
  std::size_t piece_packets = 0;
  std::size_t lag = 0;  // Rounds that a row works on other pieces while the columns add up one.
  std::size_t window = 0;
  std::size_t column_window = 0;
  ColumnOrder columns = ColumnOrder::round;
};
// A ring has one piece in flight on each link. Were that one packet, every late wake-up would stall
// the whole ring. An open line has no such cycle, and fills sooner with small pieces.
constexpr std::size_t kRingPiecePackets = 3;
constexpr std::size_t kRingWindow = 18;
// Each relay holds a packet up, and the whole ring goes no faster than one leg's credit returns.
constexpr std::size_t kRelayedRingWindow = 32;
constexpr Pace kOpenPace{.piece_packets = 1, .lag = 2, .window = 6, .column_window = 6};

// The node d places after one that has stopped can still send d pieces. So with long pieces, nodes
// that stop at different times lose that time side by side, and not one after another. But the
// columns can start only after the rows' first round, and must end before their last. With fewer
// than four rounds they would need more than twice the port's rate between machines.
constexpr std::size_t kLeastRounds = 4;
constexpr std::size_t kLongPiecePackets = 4;
double long_piece_bytes(const CommTopology& topology, double bytes_of_column) {
  constexpr double kSeconds = 8e-3;
  return std::min({kSeconds * topology.speed.bytes_per_second, bytes_of_column / kLeastRounds,
                   static_cast<double>(kLongPiecePackets * kMaxPacketBytes)});
}

// Columns are what crosses between machines, with delays far beyond a link's latency. So a ring
// lags by as much as its windows can hold, which costs it nothing. It has three, and more beside a
// cut that is relayed. The columns' two may be half as large. Each of `parts` rings that run at
// once has its own. Cuts must not change the piece, since a sum's bits follow from it.
Pace ring_pace(const Plan& plan, const Lattice& lattice, std::size_t parts) {
  const double long_piece =
      long_piece_bytes(plan.context().topology(), static_cast<double>(plan.problem().bytes) /
                                                      static_cast<double>(parts * lattice.width()));
  const bool has_long_pieces = long_piece > kRingPiecePackets * plan.packet_bytes();
  const std::size_t piece = has_long_pieces ? kLongPiecePackets : kRingPiecePackets;
  const std::size_t packets = kMaxWindowBytes / (parts * plan.packet_bytes());
  const std::size_t windows = plan.actual().may_borrow() ? 3 : 2 + LinePlace::kWaysRoundCut;
  const std::size_t window = std::min(kRingWindow, packets / (windows + 1));
  const bool staggers =
      plan.context().may_borrow() ? has_long_pieces : plan.context().topology().spares.has_value();
  return {.piece_packets = piece,
          .lag = window / piece,
          .window = window,
          .column_window = std::min(window, (packets - windows * window) / 2),
          .columns = staggers ? ColumnOrder::staggered : ColumnOrder::round};
}

// With one round, the rows stand idle while their pieces go down the columns and back. Those have
// few packets and many hops, so smaller ones save much time for little CPU. On real links a hop
// costs more in waking a node than in waiting for the end of a packet.
std::size_t slices_for_columns(const Plan& plan, const Lattice& lattice) {
  constexpr std::size_t kLeastHeight = 16;
  constexpr std::size_t kLeastBytes = 2048;
  constexpr std::size_t kMostSlices = 4;
  if (lattice.height() < kLeastHeight || plan.context().topology().forwarding != Forwarding::router)
    return 1;
  return std::clamp<std::size_t>(plan.packet_bytes() / kLeastBytes, 1, kMostSlices);
}

std::size_t packet_of_columns(const Plan& plan, const Lattice& lattice, std::size_t rounds) {
  const std::size_t slices = rounds > 1 ? 1 : slices_for_columns(plan, lattice);
  return slices < 2 ? SIZE_MAX : piece_size(plan.packet_bytes(), slices, plan.problem().element);
}

// Further rounds keep the rows busy while a piece goes down the columns and back. But at each hop
// it then waits for a row's packet as well as its own, and a few short rounds cannot hide that. So
// the columns' whole shares go in one round, if that leaves the ports idle for fewer packets' time.
// All rows then wait for the columns, which therefore take the fewest hops, and end together.
Pace with_fewest_idle_packets(Pace pace, const Plan& plan, const Lattice& lattice,
                              std::size_t bytes) {
  constexpr std::size_t kMostPackets = 8;  // Every ring's window holds these.
  const std::size_t packets =
      divide_up(piece_size(bytes, lattice.width(), plan.problem().element), plan.packet_bytes());
  const std::size_t rounds = divide_up(packets, pace.piece_packets);
  const std::size_t slices = slices_for_columns(plan, lattice);
  if (packets > kMostPackets || slices < 2) return pace;
  const std::size_t hops = (lattice.height() - 1) * (pace.columns == ColumnOrder::round ? 2 : 1);
  const std::size_t hidden = (lattice.width() - 1) * packets * (rounds - 1) / rounds;
  if (rounds > 1 && (lattice.height() - 1) / slices + packets + hidden >= 2 * hops) return pace;
  pace.columns = ColumnOrder::both_ends;
  pace.piece_packets = packets;
  pace.lag = 1;
  return pace;
}

// See relayed_rings.hpp. A node's row has three lanes, each with a window from its neighbour and a
// local one, and its column has up to three windows.
Pace prepare_for_relays(Plan& plan, const Lattice& lattice, ColumnOrder columns, std::size_t part,
                        std::size_t parts) {
  constexpr std::size_t kPacketsOfColumn = 256;
  constexpr std::size_t kLeastPacketBytes = 8 << 10;
  constexpr std::size_t kMostPacketBytes = 32 << 10;
  constexpr std::size_t kPiecePackets = 8;
  constexpr std::size_t kWindows = 9;
  if (part == 0) {
    const std::size_t packet = plan.problem().bytes / (parts * lattice.width() * kPacketsOfColumn);
    plan.limit_packet_bytes(std::clamp(packet, kLeastPacketBytes, kMostPacketBytes));
    plan.allow_split_relays();
  }
  const std::size_t window = kMaxWindowBytes / (parts * kWindows * plan.packet_bytes());
  return {.piece_packets = std::min(kPiecePackets, window / 2),
          .window = window,
          .column_window = window,
          .columns = columns};
}

// By column. In a job with spares a column owns one stretch of the vector, so that a sum's bits do
// not follow from the size of its pieces. That may then change once ranks have moved.
std::pair<Chunks, std::size_t> pieces_and_rounds(const Plan& plan, Range range, std::size_t columns,
                                                 std::size_t largest_piece) {
  const std::size_t element = plan.problem().element;
  Chunks pieces;
  if (!plan.context().topology().spares) {
    const BlockCyclic distribution(range, element, columns, largest_piece);
    for (std::size_t column = 0; column < columns; ++column)
      pieces.push_back({distribution.part_index(column)});
    return {std::move(pieces), distribution.rounds()};
  }
  const std::size_t stretch = piece_size(range.size, columns, element);
  const std::size_t rounds = divide_up(stretch, largest_piece);
  for (std::size_t column = 0; column < columns; ++column) {
    Stripe stripe = slices({range.offset + column * stretch, stretch}, rounds, element);
    stripe.limit = std::min(stripe.limit, range.end());
    pieces.push_back({stripe});
  }
  return {std::move(pieces), rounds};
}

RowEnds along_rows(Plan& plan, std::span<const Line> rows, Chunks pieces, std::size_t owned,
                   std::size_t rounds, const Pace& pace) {
  const LineTraffic cargo{Collective::allreduce, [&](NodeId) { return owned; }};
  LinePlace row(plan, rows, cargo, rounds + pace.lag, pace.window);
  RowEnds ends{.position = row.position(), .sums = row.reduce_scatter(pieces)};
  for (Chunk& piece : pieces) piece.front().lag = pace.lag;
  ends.totals = row.allgather(pieces);
  return ends;
}

// For a sum of one round. If a column that is one packet late found its ports taken by the other
// columns' totals, each of its short packets would wait for a long one, and it would end dozens
// late. So neither a late wake-up nor a listener's stop may let those two meet:
//
// 1. Sums have flows of their own, which need not stop at a listener.
// 2. A node sends no total along its row until its column has passed all of its own,
// 3. and so has the next node's. That node shows it by reading a word which follows the sums.
RowEnds along_rows_in_turn(Plan& plan, std::span<const Line> rows, const Chunks& pieces,
                           std::size_t owned, const Pace& pace) {
  const auto ring_for = [&](Collective phase) {
    return LinePlace(plan, rows, {phase, [&](NodeId) { return owned; }}, 1, pace.window);
  };
  const Range word{0, plan.problem().element};
  const std::size_t first = plan.demand().flows.size();
  LinePlace sums = ring_for(Collective::reduce_scatter);
  const RingFlows words = flows_round_rings(plan, rows, word.size);
  plan.end_before_totals(first);
  RowEnds ends{.position = sums.position(), .sums = sums.reduce_scatter(pieces)};

  const Flow copy = plan.local(2);
  const Flow has_passed = plan.local(1);
  const Flow next_has_passed = plan.local(1);
  plan.lane(plan.self())
      .add(pieces[ends.position].front(), {.from = {copy}})
      .add({.range = word, .from = {words.in}, .to = {has_passed}});
  sums.lane_of_ring()
      .add({.range = word, .from = {Flow::input}, .to = {words.out}, .await_delivery = true})
      .add({.range = word, .from = {Flow::input}, .to = {next_has_passed}});
  LinePlace totals = ring_for(Collective::allgather);
  totals.lane_of_ring()
      .add({.range = word, .from = {has_passed}})
      .add({.range = word, .from = {next_has_passed}});
  ends.totals = totals.allgather(pieces);
  ends.totals.push_back(copy);
  return ends;
}

struct ColumnTrees {
  Edges sums;
  Edges totals;
};

// The tree that goes both ways round a closed column from `root`, as far as a cut. There is none if
// the column has no cut.
Edges tree_up_to_cut(const Map& map, const Line& column, NodeId root) {
  const std::size_t size = column.size();
  const std::size_t start = std::ranges::find(column.nodes, root) - column.nodes.begin();
  const auto at = [&](std::size_t place) { return column.nodes[(start + place) % size]; };
  Edges edges;
  for (std::size_t place = 0; place < size; ++place) {
    const std::optional<Direction> way = map.shape().direction(at(place), at(place + 1));
    if (way && map.is_cut(at(place), *way)) {
      for (std::size_t back = size - 1; back > place; --back)
        edges.push_back({at(back + 1), at(back)});
      return edges;
    }
    edges.push_back({at(place), at(place + 1)});
  }
  return {};
}

// Long pieces leave the columns less time, and come in larger bursts. So each closed column is
// opened at a row of its own, and summed from both ends to the middle. A piece then meets half as
// many stalls between machines, and the columns' bursts reach a machine at different times.
// Totals are only copied, so theirs may open at a cut instead, and then need no way round it.
ColumnTrees column_trees(const Map& actual, const Lattice& lattice, const Pace& pace) {
  constexpr std::size_t kLeastHeight = 8;  // Shorter columns measured slower for it.
  if (pace.columns == ColumnOrder::round || !lattice.columns.front().closed() ||
      lattice.height() < kLeastHeight)
    return {lattice.column_sums, lattice.column_totals};
  ColumnTrees trees;
  for (std::size_t column = 0; column < lattice.width(); ++column) {
    Line opened{.nodes = lattice.columns[column].nodes};
    const auto first = static_cast<std::ptrdiff_t>(column * lattice.height() / lattice.width());
    if (pace.columns == ColumnOrder::staggered)
      std::ranges::rotate(opened.nodes, opened.nodes.begin() + first);
    Edges totals;
    add_column_trees(opened, trees.sums, totals);
    const Edges past_cut = tree_up_to_cut(actual, opened, opened.nodes[opened.size() / 2]);
    std::ranges::copy(past_cut.empty() ? totals : past_cut, std::back_inserter(trees.totals));
  }
  return trees;
}

// Of one round's blocks of one column. A node has up to kMostWindows of about this size.
constexpr std::size_t kLargestPiece = 512 << 10;
constexpr std::size_t kMostWindows = 11;

std::size_t bytes_of(const Line& column, const PlanContext& context,
                     const std::vector<Range>& blocks) {
  std::size_t bytes = 0;
  for (const NodeId node : column.nodes) bytes += blocks[context.place(node)].size;
  return bytes;
}

std::size_t largest_column(const Lattice& lattice, const PlanContext& context,
                           const std::vector<Range>& blocks) {
  std::size_t largest = 0;
  for (const Line& column : lattice.columns)
    largest = std::max(largest, bytes_of(column, context, blocks));
  return largest;
}

// A ring has one round's slices in flight, which must come to a few packets for each of its links.
// So the more uneven the blocks, the longer is the largest one's slice. A node that has no column
// has the windows for that.
double piece_of_largest(const Lattice& lattice, double times_the_mean) {
  constexpr double kMostTimesLonger = 3;
  const bool is_one_ring = lattice.height() == 1 && lattice.rows.front().closed();
  return kLargestPiece * (is_one_ring ? std::clamp(times_the_mean, 1.0, kMostTimesLonger) : 1);
}

std::size_t rounds_for(const Lattice& lattice, std::size_t bytes, std::size_t largest) {
  const double times = static_cast<double>(largest * lattice.width()) / static_cast<double>(bytes);
  return divide_up(largest, static_cast<std::size_t>(piece_of_largest(lattice, times)));
}

// The local node's row and column, when every node owns a block. Each round moves a slice of each.
class Crossing {
 public:
  Crossing(Plan& plan, const Lattice& lattice, const std::vector<Range>& blocks, Collective phase)
      : plan_(plan),
        lattice_(lattice),
        blocks_(blocks),
        largest_(largest_column(lattice, plan.context(), blocks)),
        rounds_(rounds_for(lattice, plan.problem().bytes, largest_)),
        row_(plan, lattice.rows, row_cargo(phase), rounds_, window()),
        column_(plan, lattice.columns, column_cargo(phase), rounds_, window()) {}

  void reduce_scatter() {
    Flows row_sum = row_.reduce_scatter(row_shares(&LinePass::ahead));
    row_sum.push_back(Flow::input);
    const Flows feeds = column_.local_flows();
    const Flow own = plan_.local(window());
    Plan::LaneWriter turn = plan_.lane(plan_.self(), rounds_);
    turn.add(own_slice(), {.from = row_sum, .to = {own}});
    for (std::size_t sweep = 0; sweep < feeds.size(); ++sweep) {
      for (const std::size_t owner : column_.sweeps()[sweep].ahead) {
        turn.add(slice(owner, row_.position()), {.from = row_sum, .to = {feeds[sweep]}});
      }
    }
    Flows total = column_.reduce_scatter(column_shares(), feeds);
    total.push_back(own);
    plan_.lane(plan_.self(), rounds_).add(own_slice(), {.from = total, .keep = true});
  }

  void allgather(Flow source) {
    const Flows row_feeds = row_.allgather(row_shares(&LinePass::behind));
    const Flows taps = column_.local_flows();
    Flows feeds = column_.allgather(column_shares(), taps);
    feeds.insert(feeds.end(), row_feeds.begin(), row_feeds.end());
    Plan::LaneWriter turn = plan_.lane(plan_.self(), rounds_);
    turn.add(own_slice(), {.from = {source}, .to = feeds, .keep = source == Flow::input});
    for (std::size_t sweep = 0; sweep < taps.size(); ++sweep) {
      for (const std::size_t owner : column_.sweeps()[sweep].behind) {
        turn.add(slice(owner, row_.position()), {.from = {taps[sweep]}, .to = row_feeds});
      }
    }
  }

 private:
  LineTraffic column_cargo(Collective phase) const {
    return {phase, [this](NodeId node) { return blocks_[plan_.context().place(node)].size; }};
  }
  // In its row, a node stands for its whole column.
  LineTraffic row_cargo(Collective phase) const {
    std::vector<std::size_t> owned(plan_.context().shape().size());
    for (const Line& column : lattice_.columns) {
      const std::size_t bytes = bytes_of(column, plan_.context(), blocks_);
      for (const NodeId node : column.nodes) owned[index(node)] = bytes;
    }
    return {phase, [owned = std::move(owned)](NodeId node) { return owned[index(node)]; }};
  }

  // Slices are rounded up to whole elements.
  std::size_t window() const {
    const std::size_t piece = largest_ / rounds_ + lattice_.height() * plan_.problem().element;
    const bool may_be_relayed = lattice_.height() == 1 && !plan_.actual().may_borrow();
    const std::size_t for_relays =
        std::min(kRelayedRingWindow, 3 * kMaxPacketBytes / plan_.packet_bytes());
    return std::max(plan_.window_for(piece), may_be_relayed ? for_relays : 0);
  }

  Stripe slice(std::size_t row, std::size_t column) const {
    const Range block = blocks_[plan_.context().place(lattice_.at(row, column))];
    return slices(block, rounds_, plan_.problem().element);
  }
  Stripe own_slice() const { return slice(column_.position(), row_.position()); }

  Chunks column_shares() const {
    Chunks shares;
    for (std::size_t row = 0; row < lattice_.height(); ++row) {
      shares.push_back({slice(row, row_.position())});
    }
    return shares;
  }

  // In this row, each column's blocks travel in the order in which that column passes them.
  Chunks row_shares(std::vector<std::size_t> LinePass::*others) const {
    Chunks shares;
    for (std::size_t column = 0; column < lattice_.width(); ++column) {
      Chunk& share = shares.emplace_back(Chunk{slice(column_.position(), column)});
      for (const LinePass& sweep : sweeps(lattice_.columns[column], column_.position())) {
        for (const std::size_t row : sweep.*others) share.push_back(slice(row, column));
      }
    }
    return shares;
  }

  Plan& plan_;
  const Lattice& lattice_;
  const std::vector<Range>& blocks_;
  std::size_t largest_;
  std::size_t rounds_;
  LinePlace row_;
  LinePlace column_;
};

// The share of a line's bytes that its busiest port carries in one phase.
double line_load(const Line& line) {
  const auto size = static_cast<double>(line.size());
  if (line.size() == 1) return 0;
  return line.closed() ? (size - 1) / size : (size + 1) / size;
}

Cost allreduce_cost(const Lattice& lattice, double bytes) {
  const auto width = static_cast<double>(lattice.width());
  const auto height = static_cast<double>(lattice.height());
  const double rows = lattice.rows.front().closed() ? 2 * (width - 1) / width : 2;
  const double columns = std::min(height - 1, 2.0) / width;
  const double column_hops = (lattice.columns.front().closed() ? 2 : 1) * (height - 1);
  const bool closed = lattice.rows.front().closed();
  const double row_hops = 2 * (width - 1);
  return {.port_bytes = (rows + columns) * bytes,
          .depth = column_hops / 2 + (closed ? 0 : width),
          .hops = column_hops + (closed ? 0 : row_hops),
          .hidden_hops = closed ? row_hops : 0,
          .largest_packet = largest_packet(bytes / width),
          .whole_piece = bytes / width,
          .borrows = true};
}

Cost blocks_cost(const Lattice& lattice, const PlanContext& context, const Problem& problem) {
  const auto bytes = static_cast<double>(problem.bytes);
  const auto width = static_cast<double>(lattice.width());
  const double largest =
      problem.blocks.empty()
          ? bytes / width
          : static_cast<double>(largest_column(lattice, context, problem.blocks));
  // A block crosses its column before it can go along the rows. A column that holds more than its
  // share then goes along them as a pipeline. The first blocks are often shorter than a packet.
  const auto column_hops = static_cast<double>(lattice.height() - 1);
  const double unevenness = 1 - bytes / width / largest;
  const double times_the_mean = largest * width / bytes;
  const double mean_piece =
      std::min(largest, piece_of_largest(lattice, times_the_mean)) / times_the_mean;
  const bool may_run_dry =
      lattice.rows.front().closed() && times_the_mean > kRingPiecePackets / 2.0;
  return {.port_bytes = line_load(lattice.rows.front()) * bytes +
                        line_load(lattice.columns.front()) * largest,
          .depth = column_hops / 2 + unevenness * (width - 1),
          .hidden_depth = column_hops / 2,
          .hops = column_hops,
          .hidden_hops = width - 1,
          .largest_packet = largest_packet(may_run_dry ? mean_piece : largest),
          .whole_piece = largest,
          .borrows = true};
}

}  // namespace

double largest_packet(double piece) {
  return std::max(piece / kRingPiecePackets, std::min(piece, kTinyPieceBytes));
}

double steady_ring_packet(const CommTopology& topology, double share) {
  return nodes_share_cores(topology) ? long_piece_bytes(topology, share) / kLongPiecePackets : 0;
}

// See Crossing::window(). Nodes that have no column have only half of the windows.
bool buckets_fit(const Lattice& lattice, const Problem& problem) {
  if (problem.blocks.empty() || lattice.height() == 1) return true;
  const std::size_t window =
      kLargestPiece + lattice.height() * problem.element + 3 * kMaxPacketBytes;
  return kMostWindows * window <= kMaxWindowBytes;
}

Cost bucket_cost(const Lattice& lattice, const PlanContext& context, const Problem& problem) {
  Cost cost = problem.collective == Collective::allreduce
                  ? allreduce_cost(lattice, static_cast<double>(problem.bytes))
                  : blocks_cost(lattice, context, problem);
  if (problem.collective == Collective::allreduce && lattice.rows.front().closed()) {
    const double column = static_cast<double>(problem.bytes) / static_cast<double>(lattice.width());
    cost.least_packet = steady_ring_packet(context.topology(), column);
    // The rings stand still for much of the time that the columns have the ports, by simulation.
    // Taller columns' depth already costs them a tie with one whole ring.
    if (lattice.height() == 2 && context.may_borrow()) cost.port_bytes += column / 2;
  }
  return cost;
}

// Rows reduce-scatter each round's pieces. Each column sums its piece and hands the total back,
// and the rows collect it a few rounds later. Every element is summed once, so all get its bits.
void allreduce(Plan& plan, const Lattice& lattice, std::size_t part, std::size_t parts) {
  const Range range = share_of(plan.problem(), part, parts);
  if (range.size == 0) return;
  const bool has_rings = lattice.rows.front().closed();
  const bool is_relayed = has_rings && has_relayed_rings(plan.actual());
  Pace pace = has_rings ? with_fewest_idle_packets(ring_pace(plan, lattice, parts), plan, lattice,
                                                   range.size)
                        : kOpenPace;
  if (is_relayed) pace = prepare_for_relays(plan, lattice, pace.columns, part, parts);
  const auto [pieces, rounds] =
      pieces_and_rounds(plan, range, lattice.width(), pace.piece_packets * plan.packet_bytes());
  const std::size_t owned = range.size / lattice.width();
  const bool takes_turns =
      has_rings && rounds == 1 && plan.actual().may_borrow() &&
      (pace.columns == ColumnOrder::both_ends || !plan.problem().listeners.empty());
  RowEnds row = takes_turns ? along_rows_in_turn(plan, lattice.rows, pieces, owned, pace)
                : is_relayed
                    ? along_relayed_rings(plan, lattice.rows, pieces, owned, rounds, pace.window)
                    : along_rows(plan, lattice.rows, pieces, owned, rounds, pace);
  row.sums.push_back(Flow::input);

  const ColumnTrees trees = column_trees(plan.actual().map(), lattice, pace);
  const TreeFlows up = flows_up(plan, trees.sums, owned, pace.column_window);
  const TreeFlows down = flows_down(plan, trees.totals, owned, pace.column_window);
  allreduce_along(plan, up, down, pieces[row.position].front(), rounds, row.sums, row.totals,
                  packet_of_columns(plan, lattice, rounds));
}

void write_buckets(Plan& plan, const Lattice& lattice) {
  const Problem& problem = plan.problem();
  if (problem.collective == Collective::allreduce) {
    allreduce(plan, lattice, 0, 1);
  } else if (problem.collective == Collective::reduce_scatter) {
    Crossing(plan, lattice, problem.blocks, Collective::reduce_scatter).reduce_scatter();
  } else {
    allgather(plan, lattice, problem.blocks, Flow::input);
  }
}

void allgather(Plan& plan, const Lattice& lattice, const std::vector<Range>& blocks, Flow source) {
  Crossing(plan, lattice, blocks, Collective::allgather).allgather(source);
}

}  // namespace gridcast::plan
