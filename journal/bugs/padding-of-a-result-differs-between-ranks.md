# The padding of a result differs between ranks

An independent check of [the fix for padded structs](custom-operation-loses-bytes-of-padded-structs.md) found that it came with that fix.

**How it showed.** Four ranks summed one `struct { double sums[8]; int count; }` with emulation off. Its members were right, but each rank had other padding, and other again in the next run. It had been zeros.

**Cause.** Padding is cleared only up to 64 bytes. By reading, each rank combines a short allreduce for itself, and so keeps what its own stack held.

**Fix.** Every result is cleared again, inside a union, where GCC does it rightly.

**Test.** `jobs.OneOperation.gives_all_ranks_the_same_bytes_of_a_long_struct`.
