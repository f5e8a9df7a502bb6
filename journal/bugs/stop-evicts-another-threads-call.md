# A stop at a checkpoint tells another thread that it is evicted

An independent check of the clients found it.

**How it shows.** A second thread makes calls on its own communicator. At a stop it is told to "rejoin() or exit". Either ends the process while `before_stop()` still runs, since `rejoin()` throws. The output is lost, and the job at times exits with 1.

**Cause.** `Session::stop_at_checkpoint()` leaves first, which fails every open call. Only then does it order the stop, and tidy up.

**Fix.** From the stop's flush on, no failure is returned to another thread. To tidy up before leaving would not do, since a quicker rank's leaving fails the same calls.
The threads are let go if the flush fails, if `before_stop()` throws, or shortly before the grace period ends.

**Cost.** A program that joins such a thread as it tidies up waits for that, 22 s by default.

**Tests.** `TidyingAtAStop.outlasts_a_thread_*`.
