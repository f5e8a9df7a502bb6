# A stack trace counts as a throw in a program that carries the unwinder

**How it showed.** A review linked a correct program with `-static-libgcc`. It took a stack trace while a request was open whose operation reads a file, and was evicted. Linked as usual, it was not.

**Cause.** Such a program's throws are heard through [the loader's `_dl_find_object`](exception-destroys-a-table.md), which its unwinder calls for a stack trace too. A snapshot is taken, and the operation cannot run there.

**Why it is still open.** The unwinder's functions have no names in the program's dynamic symbols, and a libstdc++ that is linked in counts its exceptions out of reach, so the hook cannot tell the two apart. It could be left off where the program uses the shared libstdc++,
but would then miss whatever else throws through that unwinder. That was not built, since a missed throw can give a wrong sum, and this only an eviction.

**Test.** `jobs.Unwinding.nor_is_it_in_a_program_that_carries_the_unwinder` is expected to fail. `a_stack_trace_is_no_throw` is the same program, linked as usual.

## Closed

The mechanism above is gone: [operations own what they use](../decisions/operations-own-what-they-use.md).
