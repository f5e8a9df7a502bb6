# A custom operation lost bytes of padded structs

**Found by** an independent check of sequences of calls, with no fault. `custom<T>()` on `struct { Entry entries[8]; int count; }` zeroed values.

**Cause.** Each result went through `__builtin_clear_padding`. GCC 12.2 clears an array of over 64 bytes in a loop, and then clears the padding that follows at an offset inside the array.

**Fix.** The result lies in a union, for which GCC works out every byte's place and uses no loop.

The first fix gave the builtin only a `T` of up to 64 bytes. An independent check showed that ranks then got different junk in a longer one's padding.

**Test.** `jobs.CompiledOperations.padded_structs_that_hold_arrays_get_the_values_of_a_plain_loop` sums seven types under GCC and Clang, at `-O0` and `-O2`. Before the fix, the four of over 80 bytes were wrong.

150 random nested types then lost no byte and kept no junk, at both levels.

**Cost.** The code has a store for each gap in `T`. One with 16,000 gaps took 14 s to compile. The program must be compiled again.
