# Slurm's warning killed wrapped ranks, and reached MPI ranks twice

**Found by** an independent check of the operator's tools, under a real Slurm, with no fault.

**How it showed.** A rank that was started by `./ocean && echo done` was killed at each time limit. The next attempt began from the last checkpoint on disk, saved that again, and the job reported a clean
stop: warned after step 150, it "saved" at 117. An MPI model in ISO C, whose `signal()` catches once, died unsaved, and the job gave 75.

**Cause.** `tools/gridcast-resume.sbatch` passed SIGUSR1 to `srun`, and Slurm gives that to every process of the step: wrappers, helpers, ranks before `join()`, and MPI ranks that their launcher then signals too.

**Fix.** Only launchers get the warning. The script renames a file in its folder of verdicts, and each launcher lists that folder twice a second, in a thread. One that sees it is enough, since it tells the others.
That also closes a lead of the same check: MPI ranks could save and exit with 0 before their launcher knew of the warning, which would have finished the run for good.

A script of the user's own may still have Slurm signal everyone. So a launcher starts ranks with the stop signal ignored, which wrappers inherit, until `join()` catches it. MPI ranks are left as they were.

**Options that lost.** A second step that signals the launchers needs their ids, and may not start when a machine is dead. `scancel --signal URG`, which most processes ignore, is lost on a launcher that is still starting.

**Test.** `jobs.ANamedRunUnderSlurm.saves_on_a_warning_that_no_ranks_process_gets`, under a real Slurm, and `jobs.TheStopSignal.ends_no_wrapper_if_a_scheduler_gives_it_to_every_process`.

**Cost.** The stop begins up to half a second later, and the shared folder gets two listings a second from each machine. The script needs the `gridcast` of its own release.
