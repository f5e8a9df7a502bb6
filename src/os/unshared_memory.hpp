// For a snapshot (snapshot.hpp), in which shared memory would go on changing with the rank's.
#pragma once

namespace gridcast::os {

// Puts a private copy in the place of each shared mapping that can be written. One that is too
// large for that becomes inaccessible. It allocates nothing, and takes no lock. Returns false if
// any may still be shared.
bool unshare_memory();

}  // namespace gridcast::os
