# A run that was asked to go back began afresh

**Found by** an independent check of the fixes to going back.

**How it showed.** A new run was given a name from an old run's archive. That gave 0, and `resume` began at step 0.

**Cause.** Requests do not stand before the first checkpoint, since no name could take them back.

**Fix.** The command is refused there, and says to give the folder.

**Test.** `jobs.ARequestToGoBack.is_refused_before_the_runs_first_checkpoint`.

**Cost.** A disk that has missed every checkpoint of its run takes no request either.
