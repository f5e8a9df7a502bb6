# Python on a spare takes a piped input for a file

**Open.** An independent check of the clients found it.

**How it shows.** Rank 0 loads an array after `join()`, and copies its input first unless that is `seekable()`. With a pipe that works at home. Each spare in turn is told that it can seek, and dies of `OSError`.

**Cause.** By reading: a spare starts with an empty file in place of its input, and Python remembers from its start that this can seek.

**Test.** `AnArrayAsInput.is_loaded_from_a_pipe_by_a_spare` is expected to fail.
