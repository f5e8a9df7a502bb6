#include "by_node.hpp"

#include "over_provider.hpp"

namespace gridcast::mpi {

bool ByNode::suits(const RankSpread& footprint, int ranks) {
  return footprint.nodes.size() > 1 && ranks >= 2 * std::ssize(footprint.nodes);
}

ByNode::ByNode(MPI_Comm comm) {
  const BlockingCall blocking;
  const auto split = [&](int colour, MPI_Comm& part) {
    if (code_ == MPI_SUCCESS) code_ = GRIDCAST_HOST(Comm_split)(comm, colour, 0, &part);
    if (part != MPI_COMM_NULL) GRIDCAST_HOST(Comm_set_errhandler)(part, MPI_ERRORS_RETURN);
  };
  split(world_rank() / rule().grid().ranks_per_node, node_);
  int place = 0;
  if (node_ != MPI_COMM_NULL) GRIDCAST_HOST(Comm_rank)(node_, &place);
  split(place == 0 ? 0 : MPI_UNDEFINED, firsts_);
}

ByNode::~ByNode() {
  int is_finalized = 0;
  GRIDCAST_HOST(Finalized)(&is_finalized);
  for (MPI_Comm* const part : {&node_, &firsts_}) {
    if (*part != MPI_COMM_NULL && is_finalized == 0) GRIDCAST_HOST(Comm_free)(part);
  }
}

int ByNode::allreduce(const void* mine, void* total, int count, MPI_Datatype type, MPI_Op op) {
  const BlockingCall blocking;
  const bool is_first = firsts_ != MPI_COMM_NULL;
  int code = code_;
  if (code == MPI_SUCCESS) {
    code = GRIDCAST_HOST(Reduce)(mine == MPI_IN_PLACE && !is_first ? total : mine,
                                 is_first ? total : nullptr, count, type, op, 0, node_);
  }
  if (code == MPI_SUCCESS && is_first)
    code = GRIDCAST_HOST(Allreduce)(MPI_IN_PLACE, total, count, type, op, firsts_);
  return code == MPI_SUCCESS ? GRIDCAST_HOST(Bcast)(total, count, type, 0, node_) : code;
}

// A sum of nothing would return at once.
int ByNode::barrier() {
  int nothing = 0;
  return allreduce(MPI_IN_PLACE, &nothing, 1, MPI_INT, MPI_MAX);
}

}  // namespace gridcast::mpi
