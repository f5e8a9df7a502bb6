// Short sums and barriers over the provider, in two levels: a node's ranks reduce to their first,
// the first ones sum among themselves, and each tells its node. The host carries the messages, on
// one communicator of the drop-in's. A new communicator would need a collective that the program's
// open ones can block, and MPICH has room for only about 2,000.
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

  // `id` is the twin's, and `members` are ranks of the world.
  ByNode(std::uint64_t id, const std::vector<int>& members);

  // For a predefined type that has this operation. They return an error code, and call no handler.
  int allreduce(const void* mine, void* total, int count, MPI_Datatype type, MPI_Op op) const;
  int barrier() const;

 private:
  struct Level {
    std::vector<int> ranks;
    int place = 0;  // This rank's among them.
  };
  class Sum;

  std::uint64_t id_;
  Level node_;
  Level firsts_;  // Only a node's first has a place there.
};

}  // namespace gridcast::mpi
