# Two jobs under random faults never ended

**How it showed.** One was [on 4x2](bits-differ-with-the-machines.md), and one [on a 4x5 mesh](../measurements/checking.md). Neither kept its history, and the program of each was being rebuilt at the time.

**Cause.** The rebuilding, and a flaw in the tester. Both were run again with the program really changed in mid-run.

| job | what was done | what came of it |
| --- | --- | --- |
| 4x2, seed 916 | The program was taken away for 4 s. | A restart could not be executed. The rest went on, 247,000 returns in the 200 s until it was stopped. |
| the same | It was replaced by another build. | Three restarts were refused for their `version`, and the rest went on likewise. |
| 4x5, seed 4, at `67a559a` | It was replaced by a build whose plans differed by one constant. | Every restart was refused, until no majority was left. The job stopped for good after its 150 faults, as the first had. |
| 4x5, seed 4 | It was replaced by another build. | Likewise, but the job ended with complaints. |

The tester ends a job only when all ranks are members again, and takes any return for progress. So one rank that could not start kept it going for ever. The library did as it should.
From builds that did not change, the 4x2 job passed 30 times of 30, and the 4x5 job 11 times of 11, three of them at `67a559a`. That job's first seed was not recorded. 4 is the one that the campaign gives it by default.

**Fix.** Once the faults are over, the tester ends a job in which a rank has ended by itself, which is a complaint already.

**Test.** `faults.RealProcesses.EndWithAComplaintIfARankCannotBeStartedAgain`.

**Cost.** None.
