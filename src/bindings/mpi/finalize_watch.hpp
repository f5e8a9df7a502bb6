// Tells a rank that another has come to MPI_Finalize, in a job whose nodes cannot start.
//
// The question is a synchronous send, which a rank receives only once it is there. So the end of
// the send is the answer. Ranks go on receiving until all have had their answers, which a
// nonblocking barrier tells them, so no message is left in the host.
#pragma once

namespace gridcast::mpi {

// It never waits. The first call about a rank of the world asks it.
bool is_finalizing(int rank);

// In MPI_Finalize. It is collective over the world.
void answer_until_all_finalize();

}  // namespace gridcast::mpi
