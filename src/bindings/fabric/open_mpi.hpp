// Where Open MPI's use of libfabric needs help.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast::ofi {

// Only the drop-in keeps Open MPI from losing data: see its open_mpi_flaws.hpp. This ends the job
// if the host is Open MPI, and this thread's `call` has not come through the drop-in.
void require_drop_in_for(std::string_view call);

// The other hosts make their one-sided calls of messages.
bool host_needs_remote_memory();

// Open MPI's receiver answers an MPI_Ssend with an empty message. Before version 5 it forgets to if
// the receive is an MPI_Mrecv, and the sender hangs, over any provider. For a claimed message with
// this tag, this gives the tag of the answer that is missing.
std::optional<Tag> forgotten_acknowledgement(Tag tag);

}  // namespace gridcast::ofi
