# A stop at a checkpoint lost all that Python had buffered

**Found by** an independent check of the bindings.

**How it showed.** A model wrote a line in each step, was stopped at a checkpoint, and resumed. Its file lacked steps 1 to 20. No `finally`, `with` or `atexit` had run.

**Cause.** The save called `exit(75)` itself, on a helper thread, so the interpreter never ended. C and Fortran flush their files in `exit()`.

**Fix.** The stop first calls what `before_stop()` was given. Python's throws, and becomes `SystemExit(75)`. That would end only a thread that is not the main one, so the main
one then gets it too. It is a method and no field of `JoinOptions`, whose size compiled programs depend on.

**Cost.** None. A program that catches `SystemExit` and goes on has left the job, and is killed after the grace period.

**Tests.** The two for Python in `OutputAtAStop`.
