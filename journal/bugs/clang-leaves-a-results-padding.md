# Clang leaves a result's padding as it was

Open. An independent check of [the fix under GCC](padding-of-a-result-differs-between-ranks.md) found it. It is older than that fix.

**How it shows.** Four ranks sum one padded struct with emulation off. Its members are right, but each rank has other padding.

**Cause.** Clang 14 and 16 have no `__builtin_clear_padding`, and each rank combines a short allreduce for itself.

**Test.** `jobs.OneOperation.gives_all_ranks_the_same_bytes_under_clang` is expected to fail.
