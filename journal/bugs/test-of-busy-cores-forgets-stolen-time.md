# The test of busy cores forgot stolen time

**Found by** a run of CI on a host that took 15% of the cores. `bench.HinderedJob.AMachineWhoseCoresOthersKeepBusyIsNamed` wanted them 90% busy, and the tool rightly said 85%.

**Fix.** The test was wrong. It now wants 90% of the time that was not stolen in that timestep. The result's stolen share counts only as far as the test's own
readings of `/proc/stat` confirm it, and the summary's figure must be one of the result's. With nothing stolen, the limit is as before.

The other tests that speak of stolen time feed in their own counts, or compare two readings of the kernel's.
