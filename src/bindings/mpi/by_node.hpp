// Short sums and barriers over the provider, in two levels: a node's ranks reduce to their first,
// the first ones sum among themselves, and each tells its node. The host does all three.
//
// The host's own algorithms know nothing of nodes, so each of a node's ranks would cross each link.
// A taken call would cross it twice, since it also commits. journal/decisions/provider.md has
// times.
#pragma once

#include "host.hpp"
#include "rule.hpp"

namespace gridcast::mpi {

class ByNode {
 public:
  // Whether there is anything to gain. It is the same on all of its ranks.
  static bool suits(const RankSpread& footprint, int ranks);

  // Collective over `comm`.
  explicit ByNode(MPI_Comm comm);
  ByNode(const ByNode&) = delete;
  ~ByNode();

  // These return the host's code, and call no error handler.
  int allreduce(const void* mine, void* total, int count, MPI_Datatype type, MPI_Op op);
  int barrier();

 private:
  int code_ = MPI_SUCCESS;  // Of making these.
  MPI_Comm node_ = MPI_COMM_NULL;
  MPI_Comm firsts_ = MPI_COMM_NULL;  // Null on the other ranks.
};

}  // namespace gridcast::mpi
