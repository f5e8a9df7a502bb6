# A test demanded that a slow path be named where it was not the limit

**How it showed.** `HinderedJob.ASlowPathIsNamed...` failed 4 of 11 runs under load. So did 3 of 4 jobs that I ran at a lower priority than the machine's other work.

**Cause.** The test's own. In a timestep of 2.25 s for which only busy cores were named, the ranks had waited 1.8 s for a core, and the slow path had had a queue for 0.4 s. In
the same job's other timesteps it had one for 1.3 of 1.46 s, and was named. Starved ranks do not fill the path, so the summary was right.

**Fix.** The test now judges each of the four timesteps. It must name the path, unless a node ran a third of it behind, and then it must name the path or the CPU. With no such timestep the
summary must read as before. No other path may ever be named. The job is unchanged.

**Test.** That one, which then passed 102 times of 102 on a crowded machine, and `Causes.ASlowPathIsNamedInEveryTimestep...`, which holds the summary's wording on made-up counts, whatever the load.

An independent check starved five jobs. Each still named the path in some timestep. A job that names it in none now counts as skipped, and not as passed.

**Cost.** None. The library is unchanged.
