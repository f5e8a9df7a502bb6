// The Gridcast job behind the MPI job. Its nodes start at the first call that any rank takes, so a
// program that makes no such call has no node and no heartbeat to pay for.
//
// That first call may be on a few ranks, while the others compute or wait in the host. So each rank
// has a thread asleep on standby, which joins for it.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast::mpi {

struct RunningJob {
  Communicator world;
  Communicator parent;  // A duplicate, of which all other communicators are subgroups.
};

// Collective over the world. Throws JoinError.
void stand_by(JoinOptions options);
// Starts the nodes if need be, and waits for them. If they cannot start, the process ends.
RunningJob& running_job();
const Communicator* gridcast_world();  // Null unless the nodes are running.
// Leaves the job, and returns the code of the host's MPI_Finalize.
int finalize_with_host();

}  // namespace gridcast::mpi
