# A request's operation owns what it uses

## The problem

A request runs while its program goes on. An exception could [destroy a table](../bugs/exception-destroys-a-table.md) that its
operation had captured, and the other ranks then got a wrong sum as a success. The library tried to detect that. It patched
the unwinder, cloned the process at each throw, ran the operation in both, and ended the incarnation if the bits differed.

That took 1,069 lines, and left five known issues. It missed throws of a private unwinder, which was still a wrong sum. It
evicted correct programs whose operation read a file or needed another thread. It took a stack trace for a throw, crashed on an unmapped
table, and held each changed page twice. A right program and a wrong one looked the same, so no further patch could end this.

## Options

The first two were tried on 57 passing tests of endings, with the throw hook, the clone, the exit hook and the copies of blocking calls removed.

| option | result |
| --- | --- |
| Run an operation only inside `wait()` or `test()` | 23 tests lost, 8 by hanging. It ends background progress, and a destructor that waits still sums junk. |
| Run it in the background, unguarded | 18 lost, none of them a correct program. In 11, the operation captures a doomed table. |
| Take captures by value, and refuse only references | Not built. C++ cannot tell `[scale]` from `[pointer]` or `[span]`, and the test's doomed table is a span that is captured by value. |
| Let `zero_copy` mean that the operation borrows too | Not built. A communicator that declines copies to save memory would lose the check without a word. |
| Let every blocking call capture | Built first. An independent check found it weaker than the clone: another thread's exception gave a wrong sum again. |
| **Captures nothing, has its table copied, or says that it borrows** | Chosen. |

`Combine` notes whether its function's type is empty, so the rule holds for a `Call` that is filled by hand too. The refusal comes at run
time, since one `Call` may go to `run()` or to `start()`. In C a context needs a size. A nested function has no context but
captures its host's frame, and is known by lying in no file.

The rule holds for a blocking call too, if the program has other threads. The price is that a capturing call is refused once any
library has started a thread. The cheap count of threads may be too high for a moment, so a refusal first looks at each thread.

A table's type must be known to own its values. At first only known pointers and views were turned away, and an independent check
got a wrong sum from `std::tie(w, v)`. C++20 cannot list a struct's members, but a `bit_cast` to one that holds a pointer is no constant expression.

The exit hook and the copies of buffers stay. Without the hook, 26 of 172 jobs of the endings campaign were wrong at best.

`custom<T>` used to forget `T` and compare type records at run time, which [failed without RTTI](../bugs/operation-for-another-type.md).
It now gives a `Reduction<T>`. `Call` grew, so it has an ABI tag. A new SONAME would also have stopped C programs, for nothing.

## What is lost

The clone did catch one wrong program that nothing catches now: an exception that changes a global which the operation reads.
That breaks the rule that what is borrowed stays unchanged, which is MPI's too. It keeps its test, as a known issue, and has a
twin with a copied table that is right.

## Tests

`jobs.OwnedOperations` and `jobs.OperationTypes` have the rules. `jobs.Unwinding` plays the old stories. Where it asked only for no wrong sum,
it now mostly demands the right sum with a copied table, and a failure with a captured one.
