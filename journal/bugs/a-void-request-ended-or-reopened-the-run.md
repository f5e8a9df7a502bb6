# A void request ended a live run, or reopened a finished one

**Found by** an independent check of the fixes to going back.

**How it showed.** A machine that was down took the command. When it came back, the live machines gave 2, since the run
had been "created again". A finished run started its ranks.

**Cause.** The command also records the run anew, under a newer claim, and launchers went by the newest such record.

**Fix.** They pass over that record on disks whose requests the run has gone past.

**Test.** `jobs.ARequestToGoBack.that_is_void_does_not_end_the_live_run_as_its_machine_returns`, and
`that_is_void_does_not_reopen_a_finished_run`.

**Cost.** That machine's newer claim still ends the live attempt, and the next goes on from disk.
