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

**Test.** `OutputAtAStop.a_local_stream_is_flushed_unasked` is expected to fail.
