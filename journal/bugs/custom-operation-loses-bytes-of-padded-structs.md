# A custom operation lost bytes of padded structs

**Found by** an independent check of sequences of calls, with no fault. `custom<T>()` on `struct { Entry entries[8]; int count; }` zeroed values.

**Cause.** Each result went through `__builtin_clear_padding`. GCC 12.2 clears an array of over 64 bytes in a loop, and then clears the padding that follows at an offset inside the array.

**Fix.** The builtin gets only a `T` of up to 64 bytes, which cannot hold such an array. Dropping it altogether would have been shorter. But a program that compares the bytes of its `long double`s
or pairs between runs would then have seen junk from the stack, where it saw zeros.

**Test.** `jobs.CompiledOperations.padded_structs_that_hold_arrays_get_the_values_of_a_plain_loop` sums seven types under GCC and Clang, at `-O0` and `-O2`. Before the fix, the four of over 80 bytes were wrong.

**Cost.** The padding of a longer `T` is as the operation left it, as it always was under Clang. The program must be compiled again.
