# The benchmark gave the digest of part of a result as if it were whole

**How it showed.** In 2 of an independent tester's 119 runs on several machines with faults, one machine's result had another `digest` than the rest for a gather or scatter, shortly before an eviction.
It was brought about with three launchers of one rank each, and a timestep of a scatter, a gather to rank 2 and 2 s of computing. Rank 2 and its launcher were stopped while it computed, until the others had
finished that timestep. Its own machine then gave the two digests of a run without faults, and the other machines gave two others. No call had a wrong result.

**Cause.** A step's digest adds up those of the ranks' own parts. A timed part is settled once the members of its closing barrier have reported. A rank that died or was evicted after the call is not among those,
so its share was in the sum only where its report happened to come first. A killed rank's never was, even on one machine. Nor was the result of a row or column that was lost as a whole.

**Fix.** Reports count the ranks that they speak for. A digest is written only if every row, column or world that had a member in that timed part has reported the step's last call, through ranks that hold all
of its result between them. Otherwise it is null, as it is for a step that a machine never settled. In the case above, two machines now give null, and the third the digests of the run without faults.

**Tests.** `bench.Digests.AreLeftOutIfARankDiesWithItsPartUnreported` and `DoNotDifferWithWhetherAnEvictedRanksReportCameInTime` fail without the fix.

**Cost.** A timestep in which a rank is lost may have null digests, on some machines or on all. So may one in which a whole row or column leaves or comes back, though it made no call. The reports between a job's
processes have one more field.
