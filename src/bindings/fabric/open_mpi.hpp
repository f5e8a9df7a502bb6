// Where Open MPI's use of libfabric needs help.
#pragma once

#include "gridcast/gridcast.hpp"

namespace gridcast::ofi {

// Only the drop-in keeps Open MPI from losing data: see its open_mpi_flaws.hpp. This ends the job
// if the host is Open MPI, and this thread's `call` has not come through the drop-in.
void require_drop_in_for(std::string_view call);

bool host_is_open_mpi();
// The other hosts make their one-sided calls of messages.
bool host_needs_remote_memory();

// Open MPI's receiver answers an MPI_Ssend with an empty message. It forgets to if the message is
// cut off, and before version 5 if the receive is an MPI_Mrecv. The sender then hangs, over any
// provider. For a message with this tag, this gives the tag of the answer that is missing.
std::optional<Tag> forgotten_acknowledgement(Tag tag, bool is_claimed, bool is_cut_off);

}  // namespace gridcast::ofi
