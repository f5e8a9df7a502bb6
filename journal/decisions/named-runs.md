# Named runs and their attempts

**The problem.** After a power cut or a lost majority a person had to start the job again, with another command than the one that brings one machine back. The survivors sat out
`isolation-timeout` first. A job whose disks were all unmounted began afresh. [The manual](../../docs/named-runs.md) has the behaviour, and `launch/host/attempt_gathering.hpp`,
`attempt_watch.hpp` and `run_ending.hpp` the rules.

## Options

The rejected ones were not built.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where is a run created? | On one disk, with no network. The first attempt widens that set of one as it would change any other. | On all machines at once, which needs a second gathering and cannot be done from a login node. On each by itself under a derived name: a disk that missed every attempt is then a majority of its own set, and can begin afresh. |
| Does `gridcast run` still begin afresh on empty folders? | Yes, and it refuses a named run's. | Refusing. Its first command and its later ones are the same words, so every released first command would fail. |
| Who claims an attempt? | The launchers, before any rank starts. The ranks repeat the claim with their own checks. | Only the ranks, in their first restore. A finished run's program would start, and might truncate its results. |
| Who founds? | The first machine with the newest record picks the founders. Of two attempts, the older gives way. | All agreeing on who is present, as plain founders do. Nobody can know that the rest are absent, and the disks already keep two attempts apart. |
| A machine that is away at the start | Its nodes are *absent*: the first map lacks them, and any later one may admit them. | Declaring them `dead`. The machine could then never come back within that attempt. |
| Who says that an attempt is over? | Each launcher, for itself, from what the nodes in reach say. | A short `isolation-timeout`, which makes programs handle `isolated`. The stranded watch, whose verdict spreads and so could end a majority as a cut heals. Counting launchers: a map may shrink step by step to under half, and rightly live on. |
| How is an end stored? | As a state of the run's record, which each attempt writes again under its own stamp. | A file that any one disk may show. A stop behind a cut would then end the run days later, at its next attempt. |
| The newest disk's machine has only spares | Ranks [are seated there](disks-belong-to-machines.md). At first, machines with old disks joined a map later instead, which failed on a mesh. | Having spares read checkpoints, though they are members of nothing. |

**Stamps.** Since launchers now choose the attempt, a job whose nodes all restart and begin afresh would use its stamps twice, and an old record could outrank a newer.
So only an attempt's first processes may enter by a first map. `founders.pml` has that rule.

## The model

`disks.pml` has four disks, and attempts that each reach any of five sets of them. It found nothing wrong with the released protocol. Two attempts that both save and change disks
have 0.77 million states. Three, of which two save, have 57 million, and took 128 s. Of ten planted bugs it at first missed one, changing the disks in one step. Disks are written in order, and the
shared disk came first. The sets were mirrored, and it now catches that with three attempts. Sets of more than three disks, and `--lost-disks`, are not modelled.

## Wrong guesses

- **A new checkpoint shows progress.** A program that flushes and then fails confirms one in each attempt. It ran 34 attempts in 25 s. Early failures now count too.
- **Exit code 0 shows that a rank has finished.** Ranks that answer SIGTERM with `_exit(0)` ended their run for good. A rank must now have left the job.
- **One disk with the stop makes it final.** The launchers said so, though the next attempt might never see that disk.
- **Machines that a test kills together die together.** Two died 18 ms apart, and the map dropped them one by one.
- **A requeued job can be released at once.** In 4 of 24 tries it started in the same second, and Slurm killed it for a revoked credential. Only the test does that.

## Seen

Twelve runs of 200 s, each on four to six network namespaces, met 130 random faults on a 32-core machine with a load near 300. All finished, and none went back past a confirmed
checkpoint. Launchers were killed with their links down, but unsynced writes were kept. The times are from having enough machines to two more confirmed steps.

| fault | count | mean | worst |
| --- | --- | --- | --- |
| All lose power, with or without a disk | 32 | 3.9 s | 13.0 s |
| Likewise, and one machine stays away | 14 | 13.2 s | 16.7 s |
| Half or more reboot | 16 | 8.0 s | 12.3 s |
| Likewise, and one stays away | 13 | 17.7 s | 23.9 s |
| A cut of 5 to 16 s | 18 | 3.7 s | 7.6 s |
| Bursts of two to five cuts and reboots | 37 | 3.5 s | 14.8 s |

The worst row waited twice for the same machine: once to give up, and 8 s more to begin. The second wait is now 3 s in that case.

At `a92a6941`, `benchmarks/next-attempt 32 33` gave [the manual's figures](../measurements/figures-up-to-9997268f.md#named-runs) on an idle machine. With a load of 200 to 700 from other work it took 27 to 54 s,
which misses the 30 s. In the run whose stages were timed, attempts began after 1 to 12 s, as when idle, and the rest went on starting 1,056 processes, restoring and saving.

Under Debian's Slurm, with two hosts on loopback, a job with a limit of two minutes had its warning, saved, requeued itself and finished. So did one whose task was killed.
`tools/check-unit` boots systemd 252 as init of three machines' namespaces. The unit needed no change. It outlived a killed rank, a killed launcher and a power cut, stayed finished after another,
tried a failing program again after its pause, and stayed down after each stop and on unmounted disks.

## `gridcast run` on empty folders

The promise is that a job never begins afresh unless it is told to. The library does not: `restore()` fails with `no_checkpoint`, and only the program's `start_over()` begins. But the documented loop makes that call
unasked, so a person who repeats `gridcast run` with *all* disks unmounted gets step 0. One mounted disk has it refused, and no stored byte is changed either way.

| option | why not |
| --- | --- |
| Refuse a missing folder | A folder that is itself the mount point is there, and empty. It would be one more guess. |
| A note of the run elsewhere, as in the home folder | A run would depend on a file that it finds, and removing the folder would no longer begin afresh. |
| A flag for the first command | Scripts would always pass it, unless it refuses a used folder. It then is `gridcast create`, and breaks every released first command. |

So the two commands that differ are `create` and `resume`, and all that restarts a job unattended uses those.
