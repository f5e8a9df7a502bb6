# One operation in two libraries gives a mismatch

An independent check of [the fix for namesakes](namesake-operations-pass-for-one.md) found that it came with that fix.

**How it showed.** Rank 0 made `custom<int>(std::plus<int>())` in the executable, and rank 1 in the program's library, which was built with `-O2 -fvisibility=hidden`. They got `mismatch`, where they had succeeded.

**Cause.** The signature has the place of the code that calls the operation. Each file has its own copy of that, even for a type that the whole program shares.

**Fix.** Only a type that is local to its source file is known by that place.

**Test.** `jobs.OneOperation.may_come_from_the_executable_or_from_its_library`.
