# A stop at a checkpoint raises SystemError in Python's `finally`

An independent check of the clients found it.

**How it shows.** A program with one thread writes its results in a `finally`, and calls `tuple()` on generators there. Half a second after the stop, that raises `SystemError`. The file is never written, and the job exits with 75.

**Cause.** The watcher of `gridcast/stopping.py` holds `gc.get_objects()` while other threads run. That list refers to a half-built tuple, which CPython then refuses to resize.

**Fix.** The list is made, sifted and emptied by iterators of C alone, so no other thread runs meanwhile.

**Test.** `TidyingAtAStop.pythons_finally_can_make_tuples`.

**Since then** that fix has been deleted. [A stop is an outcome](../decisions/surviving-in-other-languages.md) of the calling thread alone.
