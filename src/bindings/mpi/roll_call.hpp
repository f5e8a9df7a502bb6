// Makes sure that every rank has the drop-in, before it sends anything on the program's own world.
// A rank without it would take those messages for the results of its first calls.
//
//   1. Each rank publishes a name with MPI's name service, which no call of a program can receive.
//   2. It looks up the names of its parent and its children, in a binary tree of all ranks.
//   3. It passes a barrier along that tree, and so sends only to ranks that it has found.
#pragma once

namespace gridcast::mpi {

// Only for MPI_Init. Throws std::runtime_error, which names a rank that lacks the drop-in. It
// checks nothing under a launcher that has no name service.
void require_drop_in_on_all_ranks();

}  // namespace gridcast::mpi
