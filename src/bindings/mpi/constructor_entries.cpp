// The ways to make and free a communicator. They cost Gridcast nothing: a child only gets a twin,
// whose id all its ranks work out alike from the parent's. Intercommunicators get none.
#include "cartesian.hpp"
#include "over_provider.hpp"
#include "twins.hpp"

using namespace gridcast::mpi;

namespace {

// `make(twin)` runs the host's constructor. That is a collective of the host's, which must not meet
// the leftovers of a parent that is out of step.
template <class Make>
int guarded(MPI_Comm parent, Make make) {
  Twin* twin = twin_of(parent);
  if (twin == nullptr) return make(nullptr);
  if (in_forked_child()) return refuse_forked_child();
  try {
    twin->require_in_step();
  } catch (...) {
    return raise_current_exception(parent);
  }
  // The host calls the program's error handler itself, and what that throws is the program's.
  return make(twin);
}

// Every constructor takes the parent first and gives the child last.
template <class Host, class... Arguments>
int construct(Host host, MPI_Comm parent, MPI_Comm* child, Arguments... arguments) {
  return guarded(parent, [&](Twin* twin) {
    const TwinId id = twin != nullptr ? twin->next_child() : 0;
    const BlockingCall blocking;
    const int code = host(parent, arguments..., child);
    if (code == MPI_SUCCESS && twin != nullptr) make_twin(*child, id);
    return code;
  });
}

// `arguments` are the host's, and hold `child` too.
template <class Host, class... Arguments>
int duplicate(Host host, MPI_Comm parent, const MPI_Comm* child, Arguments... arguments) {
  return guarded(parent, [&](Twin* twin) {
    if (twin == nullptr) return host(parent, arguments...);
    const TwinId id = twin->next_child();
    const Duplicating duplicating(parent);
    const int code = host(parent, arguments...);
    if (code == MPI_SUCCESS) make_twin_of_duplicate(*child, id);
    return code;
  });
}

template <class Host>
int release(Host host, MPI_Comm* comm) {
  if (comm == nullptr || in_forked_child()) return host(comm);
  Freeing freeing(*comm);
  const int code = host(comm);
  if (code == MPI_SUCCESS || *comm == MPI_COMM_NULL) freeing.succeed();
  return code;
}

// The hosts never reorder. So the ranks are put in order by a split, which they then keep.
int create_placed(MPI_Comm parent, int dimensions, const int* lengths, const int* wraps,
                  int reorder, MPI_Comm* child) {
  const auto create = GRIDCAST_HOST(Cart_create);
  const std::optional<int> place = reorder != 0 && twin_of(parent) != nullptr
                                       ? cartesian_rank(parent, dimensions, lengths, wraps)
                                       : std::nullopt;
  if (!place) return create(parent, dimensions, lengths, wraps, reorder, child);
  MPI_Comm ordered = MPI_COMM_NULL;
  int code = GRIDCAST_HOST(Comm_split)(parent, 0, *place, &ordered);
  if (code != MPI_SUCCESS) return code;
  code = create(ordered, dimensions, lengths, wraps, 0, child);
  PMPI_Comm_free(&ordered);
  return code;
}

}  // namespace

GRIDCAST_ENTRY(Comm_free)(MPI_Comm* comm) { return release(GRIDCAST_HOST(Comm_free), comm); }

GRIDCAST_ENTRY(Comm_disconnect)(MPI_Comm* comm) {
  return release(GRIDCAST_HOST(Comm_disconnect), comm);
}

GRIDCAST_ENTRY(Comm_dup)(MPI_Comm parent, MPI_Comm* child) {
  return duplicate(GRIDCAST_HOST(Comm_dup), parent, child, child);
}

GRIDCAST_ENTRY(Comm_dup_with_info)(MPI_Comm parent, MPI_Info info, MPI_Comm* child) {
  return duplicate(GRIDCAST_HOST(Comm_dup_with_info), parent, child, info, child);
}

GRIDCAST_ENTRY(Comm_idup)(MPI_Comm parent, MPI_Comm* child, MPI_Request* request) {
  // Open MPI starts nonblocking sums for this as it polls, so ranks would not order ours alike.
  if (Twin* const twin = twin_of(parent); kForOpenMpi && twin != nullptr)
    twin->comparisons().use_blocking_sums();
  return duplicate(GRIDCAST_HOST(Comm_idup), parent, child, child, request);
}

#if MPI_VERSION >= 4
GRIDCAST_ENTRY(Comm_idup_with_info)
(MPI_Comm parent, MPI_Info info, MPI_Comm* child, MPI_Request* request) {
  return duplicate(GRIDCAST_HOST(Comm_idup_with_info), parent, child, info, child, request);
}
#endif

GRIDCAST_ENTRY(Comm_create_group)(MPI_Comm parent, MPI_Group group, int tag, MPI_Comm* child) {
  return guarded(parent, [&](Twin* twin) {
    const int code = GRIDCAST_HOST(Comm_create_group)(parent, group, tag, child);
    if (code == MPI_SUCCESS && twin != nullptr && *child != MPI_COMM_NULL) {
      make_twin(*child, twin->next_child(group, tag));
    }
    return code;
  });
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
  return construct(create_placed, parent, child, dimensions, lengths, wraps, reorder);
}

// The rank that MPI_Cart_create would give with `reorder`.
GRIDCAST_ENTRY(Cart_map)
(MPI_Comm parent, int dimensions, const int lengths[], const int wraps[], int* rank) {
  const int code = GRIDCAST_HOST(Cart_map)(parent, dimensions, lengths, wraps, rank);
  if (code != MPI_SUCCESS || twin_of(parent) == nullptr) return code;
  *rank = cartesian_rank(parent, dimensions, lengths, wraps).value_or(*rank);
  return code;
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
