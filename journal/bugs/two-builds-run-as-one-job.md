# Two builds of a program ran as one job

**How it showed.** An independent check of checkpoints on disk rebuilt a program under its run, and killed a node. The restarted node
ran the new build, sums mixed the two, and all exited with 0. So did an upgrade that missed one machine.

**Cause.** Nodes compared only a program's name and arguments. Launchers compared its bytes only where its paths differed, to allow a
build for each kind of machine, and never in a named run.

**Fix.** The handshake has a checksum of the running executable, of its script, and of the libraries that it is linked with, but for
the system's (`os/program_digest.hpp`). Launchers compare the file in their [identity](other-variables-get-into-a-job.md).

Refusing alone would make each death after a rebuild cost the job. So a launcher holds the executable open, and restarts from that
once the path leads elsewhere (`launch/process/held_program.hpp`). A named run's next attempt takes the file as it is then: with the first build
held for good, a rebooted machine and a survivor could never agree again.

A machine whose nodes were all refused would have left the run waiting for ever, since only a machine's own nodes told it that the
spares were used up. Now the others end the attempt for it.

**Tests.** `jobs.AMachineWithAnotherBuild.*`, `jobs.AfterARebuild.*`.

**Cost.** Each `join()` reads the executable once. Builds that differ on purpose need `--programs-differ`, and so can have no standbys.

**Modules.** Ranks of a right program may differ in what they have imported or opened, so one checksum of it all would refuse right
programs. Neighbours compare only the files that both have (`bootstrap/modules.hpp`). For that, a greeting may have 8 KiB, and not 4.

What is loaded after `join()` is [compared in another way](late-module-is-not-compared.md).

**Checked.** An independent check of the launcher got new Python code in by a repointed link and as a zip file (`tests/jobs/identity/python_builds_test.py`).
Modules now go by their names, and Python's script may have any name.
