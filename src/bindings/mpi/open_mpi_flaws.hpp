// What Open MPI gets wrong over any libfabric provider, and so under `gridcast run --mpi`:
//
// 1. Before 4.1.6 it sends the wrong bytes from a persistent request whose datatype has no gaps and
//    does not begin at 0, such as a row of a subarray (its issue 11751), and reports success. Its
//    all-to-alls and one-sided calls make such requests too.
// 2. MPI_Mrecv and MPI_Imrecv receive into a buffer of its own if the datatype has gaps. It never
//    unpacks that, and reports success. That is so in 4.1 and 5.0.
// 3. In 4.1, MPI_Cancel of a send crashes.
#pragma once

namespace gridcast::mpi {

// After the host's MPI_Init. The calls of 2 and 3 are mended as they come.
void mend_persistent_sends();

}  // namespace gridcast::mpi
