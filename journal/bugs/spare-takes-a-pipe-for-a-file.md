# Python on a spare takes a piped input for a file

An independent check of the clients found it.

**How it shows.** Rank 0 loads an array after `join()`, and copies its input first unless that is `seekable()`. With a pipe that works at home. Each spare in turn is told that it can seek, and dies of `OSError`.

**Cause.** A spare starts with an empty file in place of its input, and Python remembers from its start that this can seek.

**Fix.** Python's `join()` sets `sys.stdin` up again, in place, if it can no longer seek. A placeholder of the input's kind was rejected: an empty pipe does not show that it was read too early, and a socket cannot be opened as `/dev/stdin`.
So a program that itself asks for the kind before `join()` is still told of a file.

**Test.** `AnArrayAsInput.is_loaded_from_a_pipe_by_a_spare`.
