// Turning an MPI job into a Gridcast job, with nothing but the host MPI to pass the word.
#pragma once

namespace gridcast::mpi {

// Collective over the world. Sets the rule, and stands by if the rule may take any call. Ends
// the job with a message if the settings are wrong.
void join_through_host();

}  // namespace gridcast::mpi
