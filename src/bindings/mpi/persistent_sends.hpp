// Over any libfabric provider, Open MPI before 4.1.6 sends the wrong bytes from a persistent request
// whose datatype has no gaps and does not begin at 0, such as some rows of a subarray (its issue
// 11751). It reports success. Its all-to-alls and one-sided calls make such requests too.
#pragma once

namespace gridcast::mpi {

// After the host's MPI_Init. It gives all those requests a datatype that begins at 0.
void mend_persistent_sends();

}  // namespace gridcast::mpi
