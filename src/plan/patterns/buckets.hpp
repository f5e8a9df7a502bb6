// The bucket algorithms, with their row and column phases overlapped (after Barnett, Littlefield,
// Payne and van de Geijn, "Global combine on mesh architectures", 1993).
#pragma once

#include "plan/cost.hpp"
#include "plan/patterns/lattice.hpp"

namespace gridcast::plan {

// Pieces are split into packets for a ring's sake, unless they are tiny already.
inline constexpr double kTinyPieceBytes = 2048;
double largest_packet(double piece);
// Packets that make long pieces of a ring's `share`, for nodes that stop now and then.
double steady_ring_packet(const CommTopology& topology, double share);
// For an allreduce, a reduce-scatter or an allgather.
// Whether the windows have room for elements of this size, whichever links are cut.
bool buckets_fit(const Lattice& lattice, const Problem& problem);
Cost bucket_cost(const Lattice& lattice, const PlanContext& context, const Problem& problem);
void write_buckets(Plan& plan, const Lattice& lattice);

// Each node's block, which it reads from `source`, goes along its column and then along every row.
void allgather(Plan& plan, const Lattice& lattice, const std::vector<Range>& blocks, Flow source);
// Of one of the vector's equal `parts`, which all run at once.
void allreduce(Plan& plan, const Lattice& lattice, std::size_t part, std::size_t parts);

}  // namespace gridcast::plan
