# A spare forgets how Python reads lines

An independent check of the launcher found it by reading.

**How it showed.** A program called `sys.stdin.reconfigure(newline=None)` before `join()`. Rank 0 read three lines from a pipe, and its spare read one.

**Cause.** `look_again()` initialises `sys.stdin` anew, with the default for `newline`.

**Fix.** Only the buffer below is initialised anew. The text layer asks that whether it can seek.

**Test.** `jobs.WhatASpareIsGiven.has_the_lines_that_python_was_told_of`.
