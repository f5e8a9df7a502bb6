# A stop at a checkpoint tells another thread that it is evicted

**Open.** An independent check of the clients found it.

**How it shows.** A second thread makes calls on its own communicator. At a stop it is told to "rejoin() or exit". Either ends the process while `before_stop()` still runs, since `rejoin()` throws. The output is lost, and the job at times exits with 1.

**Cause.** By reading: `Session::stop_at_checkpoint()` leaves first, which fails every open call. Only then does it order the stop, and tidy up.

**Test.** Two tests of `TidyingAtAStop` are expected to fail.
