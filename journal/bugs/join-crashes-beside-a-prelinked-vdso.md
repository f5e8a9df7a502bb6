# `join()` crashed on a kernel whose vDSO is linked at a fixed address

**Found by** an independent check of the operator's tools, on User-mode Linux.

**How it showed.** Every rank died of SIGSEGV in `join()`.

**Cause.** The digest of the program reads each loaded object's names. It took an address above the object's base for one that the loader had relocated. That vDSO's is 0xffffffffff700294, and is never relocated.

**Fix.** An address counts as relocated only if it lies in one of the object's own segments. The drop-in's similar code reads only needed libraries, of which a vDSO has none.

**Test.** `jobs.UnusualProcess.joins_beside_a_vdso_that_is_linked_at_a_fixed_address`, with a library that lists such an object. The fix costs nothing.
