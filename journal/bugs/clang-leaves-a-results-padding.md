# Clang left a result's padding as it was

An independent check of [the fix under GCC](padding-of-a-result-differs-between-ranks.md) found it. It is older than that fix.

**How it showed.** Four ranks summed one padded struct with emulation off. Its members were right, but each rank had other padding.

**Cause.** Clang 14 and 16 have no `__builtin_clear_padding`, and each rank combined a short allreduce for itself. Operations in C, Fortran and Python had no such clearing either.

**Fix.** An allreduce with a custom operation is always combined once, and then copied. The first try mended only short sums, and the new test then showed the same in `halving`, up to 1 MiB.
Finding the padding by `constexpr` tricks was weighed, but a compiler's quirk there would zero values, as [GCC's did](custom-operation-loses-bytes-of-padded-structs.md).

**Cost.** Such a call of up to 1 KiB crosses the grid twice, where in a batch or on a small grid it crossed once. Under `halving` it takes more steps, in another order, so one that rounds may get other last bits than before. Only GCC's padding is also the same in every run.

**Tests.** `jobs.OneOperation.gives_all_ranks_the_same_bytes_under_clang`, and `..._whatever_it_leaves_in_them` for 13 lengths, in batches too.
