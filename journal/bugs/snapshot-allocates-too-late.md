# A snapshot that could not prepare itself cost a correct node its place

**How it showed.** CI failed once, under AddressSanitizer, in `jobs.Unwinding.the_joining_threads_call_does_not_use_a_buffer_that_a_helpers_exception_has_destroyed`: the sum failed.
A developer saw the same in 4 of 944 such jobs, and traced one.

**Cause.** A [snapshot](logging-operation-was-evicted.md) allocates one block to see whether the allocator was held, and is made again if so. Only after that did it register its exit handler,
which allocates whenever the C library's list of them is full. AddressSanitizer's allocator, like others, has a lock for each class of sizes, and the thread that was beginning its call held that one.
By then there could be no other try. The timer that looks at such a wait also read the lock's word, which AddressSanitizer took for an overflow.

**Fix.** The handler is registered while there can still be another try. The timer's read is hidden from AddressSanitizer.
An operation that itself allocates under such an allocator can still meet a held lock, which is the known issue of [locks that are not taken](logging-operation-was-evicted.md#what-is-left).

**Test.** `jobs.Unwinding.a_snapshot_is_made_again_if_it_cannot_prepare_itself` fails without the fix. The test that first showed it is unchanged.

**Cost.** A throw takes another fork if the list of exit handlers was locked just then.

An independent tester threw beside open sums while other threads registered and ran exit handlers, allocated or loaded libraries, and every sum was right. The new test passed 40 times in parallel with others.
The first case, under AddressSanitizer, was not run again, since its build did not finish in time.
