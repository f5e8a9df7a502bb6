# A machine that was away at the end waits for ever

**Open.** `jobs.OneBadMachine.that_was_away_at_the_end_does_not_wait_for_ever` shows it.

It was a known limit, which an independent check showed on the real programs. One machine of four rebooted, and spares finished the run meanwhile. The
others exited with 0. Its `resume` then waited for machines that would not come.

By reading, launchers stay only for those in reach (`launch/run_ending.hpp`), and the systemd unit does not restart after 0. The late machine's own disk
says that the run is open, so it cannot tell this from a power cut of the others.
