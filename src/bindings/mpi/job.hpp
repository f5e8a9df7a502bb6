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
// Instead of that, for a rank that has joined already. The thread then only watches its calls.
void share_node_of(Communicator& world);
// Starts the nodes if need be, and waits for them. Throws Failed if they cannot start.
RunningJob& running_job();
const Communicator* gridcast_world();  // Null unless the nodes are running.
// Has the standby thread leave the job, now or if it ever joins. The host must still work.
void begin_leaving();
// After the host's MPI_Finalize.
void finish_leaving();

}  // namespace gridcast::mpi
