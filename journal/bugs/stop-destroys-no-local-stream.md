# A stop at a checkpoint loses what a local C++ stream has buffered

**Open.** It was found by looking for [Python's bug](stop-loses-pythons-output.md) in the other languages.

**How it shows.** A `std::ofstream` that is local to `main()` has a line in its buffer. The job stops at a checkpoint, and the file is empty.

**Cause.** `exit()` destroys static objects, but no local ones, and C++ keeps no list of its streams.

**The attempt.** An ordinary exception that nobody catches unwinds nothing. So forced unwinding was tried in a small program of its own, as `pthread_exit()` does it, with `exit(75)` at the stack's end.

| the program has | result |
| --- | --- |
| Only the stream | The line is written, and the code is 75. |
| A local `std::future` whose worker runs until `main()` tells it to end | It hangs in that destructor, and writes nothing. |
| `catch (...)` round the save, which gives up with 1 | The code is 1. |

Both of those programs stop well today, so the library does not unwind. `before_stop()` lets a program flush, or throw an exception of its own.

Nor could a time limit and a fixed exit code make unwinding safe. It runs every destructor, also one that deletes a scratch folder which the resumed run needs, or renames a partial result as the final one.

**The second attempt** unwound nothing. A small shared library replaced `std::filebuf::open()` to learn of each stream, and flushed that before `exit(75)`.

| the program has | result |
| --- | --- |
| Only the stream | The line is written. |
| A stream that was moved after it was opened | The line is lost. Every move and destruction would have to be replaced too. |
| Another thread that writes 2,000 lines to the stream | The file was wrong in 65 runs of 100. A `filebuf` has no lock, and nothing says which thread uses it. |

So a stream can be flushed safely only by its owner, which is what `before_stop()` is for.

**Test.** `OutputAtAStop.a_local_stream_is_flushed_unasked` is expected to fail.
