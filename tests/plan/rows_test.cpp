// Rows and columns around holes and cuts. They cannot borrow links, and all run at once.
#include "proofs.hpp"

namespace gridcast::plan::proofs {
namespace {

constexpr std::array kAlongLines = {
    Collective::broadcast, Collective::scatter,   Collective::gather,        Collective::allgather,
    Collective::reduce,    Collective::allreduce, Collective::reduce_scatter};
constexpr std::array kSums = {Collective::reduce, Collective::allreduce,
                              Collective::reduce_scatter};
constexpr std::size_t kLongVector = 1 << 20;

CommTopology line_through(const Map& map, NodeId node, bool is_row) {
  const Shape& shape = map.shape();
  CommTopology topology = whole(map);
  std::erase_if(topology.members, [&](NodeId other) {
    return is_row ? shape.row(other) != shape.row(node) : shape.column(other) != shape.column(node);
  });
  return topology;
}

CommTopology any_line(const Map& map, MapRandom& random) {
  const std::vector<NodeId> live = map.live_nodes();
  const NodeId node = live[random() % live.size()];
  CommTopology topology = line_through(map, node, random() % 2 == 0);
  topology.forwarding = random() % 2 == 0 ? Forwarding::router : Forwarding::port;
  return topology;
}

// The most bytes through any port while all rows run, over the vector's. The next live rank stands
// in for a dead root.
double busiest_port_of_all_rows(const Map& map, Collective collective, int root_column) {
  const Shape& shape = map.shape();
  verifier::Traffic all{.nodes = std::vector<verifier::Traffic::Node>(shape.size())};
  for (int row = 0; row < shape.rows; ++row) {
    const CommTopology topology = line_through(map, shape.node(row, 0), true);
    const auto next = std::ranges::lower_bound(topology.members, shape.node(row, root_column));
    const NodeId root = next == topology.members.end() ? topology.members.front() : *next;
    const verifier::Verification verdict =
        prove(topology, problem_on(topology, collective, kLongVector, root)).verdict;
    EXPECT_TRUE(verdict) << verdict.complaint;
    for (std::size_t node = 0; node < verdict.traffic.nodes.size(); ++node) {
      all.nodes[node].sent += verdict.traffic.nodes[node].sent;
      all.nodes[node].received += verdict.traffic.nodes[node].received;
    }
  }
  return static_cast<double>(all.busiest_port()) / (8.0 * kLongVector);
}

Map holed(Shape shape, int row, int column) {
  Map map(shape);
  map.set_live(shape.node(row, column), false);
  return map;
}

TEST(Rows, AreRightAroundAnyDamage) {
  MapRandom random(21);
  for (int trial = 0; trial < 120; ++trial) {
    const Shape shape{2 + static_cast<int>(random() % 12), 2 + static_cast<int>(random() % 12),
                      trial % 2 == 0};
    const CommTopology topology =
        any_line(damaged(Map(shape), trial % 9, trial % 13, random), random);
    const std::size_t elements = std::array{1, 70, 9'001, 300'007}[random() % 4];
    for (const Collective collective : kAlongLines) {
      const NodeId root = topology.members[random() % topology.members.size()];
      const Problem problem =
          problem_on(topology, collective, elements, root, trial % 3 == 0 ? &random : nullptr);
      const Proof proof = prove(asking_for(topology, collective, "line"), problem);
      EXPECT_TRUE(proof.verdict) << "trial " << trial << ": " << proof.verdict.complaint;
      EXPECT_FALSE(proof.first.borrows_links);
    }
  }
}

TEST(Rows, KeepTheirWindowsInBoundsWithHolesOnBothSidesOfTheRoot) {
  Map map = holed({14, 5, false}, 0, 1);
  map.set_live(node_id(3), false);
  const CommTopology topology = line_through(map, node_id(0), true);
  for (const Collective collective : kAlongLines) {
    const verifier::Verification verdict =
        prove(topology, problem_on(topology, collective, 1 << 27, node_id(2))).verdict;
    EXPECT_TRUE(verdict) << verdict.complaint;
  }
}

// The roots of a mesh's whole rows carry the vector twice, and a broken row has to get past them.
TEST(Rows, AddLittleToTheRootsPortsWhereverAMeshHasItsHole) {
  const Shape mesh{13, 6, false};
  for (const int row : {0, 6}) {
    for (int hole = 1; hole < mesh.columns - 1; ++hole) {
      for (int root = 0; root < mesh.columns; ++root) {
        const Collective collective =
            (hole + root) % 2 == 0 ? Collective::broadcast : Collective::reduce;
        EXPECT_LT(busiest_port_of_all_rows(holed(mesh, row, hole), collective, root), 2.1)
            << "hole at " << row << "," << hole << " and root " << root;
      }
    }
  }
}

TEST(Rows, ShareAHoleOrACutAmongThreeRelays) {
  for (const bool wrap : {true, false}) {
    const Shape shape{9, 16, wrap};
    Map cut(shape);
    cut.cut(shape.node(4, 7), Direction::east);
    for (const Map& map : {holed(shape, 4, 7), cut}) {
      for (const Collective collective : kAlongLines) {
        const double vectors = collective == Collective::allreduce ? 2 : 1;
        EXPECT_LT(busiest_port_of_all_rows(map, collective, 0) / vectors, 1.5)
            << name(collective) << " on " << shape.describe() << " with " << map.cuts().size()
            << " cuts";
      }
    }
  }
}

TEST(Rows, CombineInTheSameOrderWhateverIsCutAndWhoeverElseDies) {
  MapRandom random(22);
  for (int trial = 0; trial < 40; ++trial) {
    const CommTopology topology =
        any_line(damaged(Map({8, 9, trial % 2 == 0}), trial % 12, 0, random), random);
    CommTopology worse = topology;
    for (int blow = 0; blow < 30; ++blow) {
      const Map next = damaged(worse.map, blow % 6 == 0 ? 1 : 0, 1, random);
      const auto is_live = [&](NodeId member) { return next.live(member); };
      if (std::ranges::all_of(topology.members, is_live)) worse.map = next;
    }
    for (const Collective collective : kSums) {
      const NodeId root = topology.members[random() % topology.members.size()];
      const Problem problem =
          problem_on(topology, collective, trial % 4 < 2 ? 5'000 : 400'000, root);
      const verifier::Verification verdict = prove(worse, problem).verdict;
      EXPECT_TRUE(verdict) << verdict.complaint;
      EXPECT_EQ(verdict.combining_order, prove(topology, problem).verdict.combining_order);
    }
  }
}

TEST(Rows, KeepTheirSplitHopsWhenARelaysLinkIsCutUnderThem) {
  const Shape mesh{9, 8, false};
  const CommTopology topology = line_through(holed(mesh, 4, 3), mesh.node(4, 0), true);
  CommTopology now = topology;
  now.map.cut(mesh.node(3, 3), Direction::east);
  now.map.cut(mesh.node(4, 5), Direction::east);
  for (const Collective collective : kAlongLines) {
    const Problem problem = problem_on(topology, collective, kLongVector, mesh.node(4, 2));
    Planner planner(topology);
    std::vector<Program> programs;
    for (const NodeId member : topology.members) {
      programs.push_back(planner.rerouted(problem, member, now));
      EXPECT_EQ(programs.back().send_channels.size(),
                planner.program(problem, member).send_channels.size());
    }
    const verifier::Verification verdict = verifier::verify(now, problem, programs);
    EXPECT_TRUE(verdict) << verdict.complaint;
  }
}

}  // namespace
}  // namespace gridcast::plan::proofs
