// The ways to make a communicator that are collective over its parent, as Gridcast's split is.
// The others (MPI_Comm_idup, MPI_Comm_create_group, intercommunicators) get no twin.
#include "twins.hpp"

namespace {

// Every constructor takes the parent first and gives the child last.
template <class Host, class... Arguments>
int construct(Host host, MPI_Comm parent, MPI_Comm* child, Arguments... arguments) {
  if (gridcast::mpi::in_forked_child()) return gridcast::mpi::refuse_forked_child();
  const int code = host(parent, arguments..., child);
  if (code != MPI_SUCCESS) {
    gridcast::mpi::refuse_twin(parent, code);
    return code;
  }
  try {
    gridcast::mpi::make_twin(parent, *child);
    return MPI_SUCCESS;
  } catch (...) {
    return gridcast::mpi::raise_current_exception(parent);
  }
}

}  // namespace

GRIDCAST_ENTRY(Comm_dup)(MPI_Comm parent, MPI_Comm* child) {
  return construct(GRIDCAST_HOST(Comm_dup), parent, child);
}

GRIDCAST_ENTRY(Comm_dup_with_info)(MPI_Comm parent, MPI_Info info, MPI_Comm* child) {
  return construct(GRIDCAST_HOST(Comm_dup_with_info), parent, child, info);
}

GRIDCAST_ENTRY(Comm_split)(MPI_Comm parent, int colour, int key, MPI_Comm* child) {
  return construct(GRIDCAST_HOST(Comm_split), parent, child, colour, key);
}

GRIDCAST_ENTRY(Comm_split_type)
(MPI_Comm parent, int kind, int key, MPI_Info info, MPI_Comm* child) {
  return construct(GRIDCAST_HOST(Comm_split_type), parent, child, kind, key, info);
}

GRIDCAST_ENTRY(Comm_create)(MPI_Comm parent, MPI_Group group, MPI_Comm* child) {
  return construct(GRIDCAST_HOST(Comm_create), parent, child, group);
}

GRIDCAST_ENTRY(Cart_create)
(MPI_Comm parent, int dimensions, const int lengths[], const int wraps[], int reorder,
 MPI_Comm* child) {
  return construct(GRIDCAST_HOST(Cart_create), parent, child, dimensions, lengths, wraps, reorder);
}

GRIDCAST_ENTRY(Cart_sub)(MPI_Comm parent, const int kept[], MPI_Comm* child) {
  return construct(GRIDCAST_HOST(Cart_sub), parent, child, kept);
}

GRIDCAST_ENTRY(Graph_create)
(MPI_Comm parent, int nodes, const int index[], const int edges[], int reorder, MPI_Comm* child) {
  return construct(GRIDCAST_HOST(Graph_create), parent, child, nodes, index, edges, reorder);
}

GRIDCAST_ENTRY(Dist_graph_create)
(MPI_Comm parent, int count, const int sources[], const int degrees[], const int targets[],
 const int weights[], MPI_Info info, int reorder, MPI_Comm* child) {
  return construct(GRIDCAST_HOST(Dist_graph_create), parent, child, count, sources, degrees,
                   targets, weights, info, reorder);
}

GRIDCAST_ENTRY(Dist_graph_create_adjacent)
(MPI_Comm parent, int in_degree, const int sources[], const int source_weights[], int out_degree,
 const int targets[], const int target_weights[], MPI_Info info, int reorder, MPI_Comm* child) {
  return construct(GRIDCAST_HOST(Dist_graph_create_adjacent), parent, child, in_degree, sources,
                   source_weights, out_degree, targets, target_weights, info, reorder);
}
