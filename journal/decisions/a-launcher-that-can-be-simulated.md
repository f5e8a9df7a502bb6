# A launcher that can be simulated

**The problem.** `src/launch` was a second distributed system, in one flat folder of 13,243 lines of C++. It had two gossips, two owners of a host's life that each answered the
stop signal, and up to four watchers of one disk. It read real clocks and slept. Its races were found only when a test on real processes happened to meet one.

**What it is now.** [`host/`](../../src/launch/README.md#a-hosts-states) is one state machine, and [the simulator](../../tests/launch/simulation/README.md) is its second driver.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| How do actions leave? | As calls that give no answer, on two small interfaces. Answers come back as facts or messages. | A list of variants, which needs a struct and a visitor's arm for each, and says no more. Queries that the machine could make: each would be I/O in its midst. |
| How is that enforced? | By the symbols that its objects use (`cmake/check-purity`). | By includes, as for the layers. `<chrono>` has both `Duration` and `now()`, and `storage`'s verdict shares its header with the folder. |
| One gossip | One class, with two instances: among a run's launchers, and among all hosts if there are standbys. | One table for both. A launcher's status must stay within its run: two commands may stand for one machine at once, and would outbid each other's beats for ever. The hosts' instance also keeps its thread, or a host that is starting a thousand processes would be replaced. |
| One watcher of the disk | One, with a lane for probes and one for records. | One lane. To size a large shared folder takes long, and a claim would wait behind it. |
| The launcher's blocking `run()` | Kept. `JobHost` drives the machine while it has no place, and a `Launcher` while it has one. | One loop for both, which would have changed every program that embeds a launcher. |
| The simulated ranks | A model of 200 lines, in which a save is one step. | The real nodes of `src/sim`. It has no disks, and a schedule would take a second, where it now takes about 5 ms. |

Statuses now go out one by one as they change, as the hosts' always did. Before, a change in one sent all of them. The gain was not measured.

## What the simulator found

By reading, all five were in the released code too. None gave a wrong result. Each has a scene, and is a planted bug in `tools/plant-bugs`.

| schedules | what happened | fix |
| --- | --- | --- |
| 1 in 1,200 | **A host exited with 2**, "there is no record of the run", though the host with the record was up. A standby had had that place a moment before, and its report of an empty folder was still going round. Under systemd nothing starts that host again. | With standbys, it is refused only if no host's own report shows the record. |
| 1 in 20,000 | On a shared folder, a returning machine entered an attempt whose other launchers went just then. It never heard that there had been a first map, so it never judged the attempt's health, and the rest waited for it. | A newcomer is admitted only after a first map, so it assumes one. |
| 1 in 40,000 | A host had ranks at a finish that no disk could record. It stood by when the others recorded it, and waited for ever, since its own "unrecorded" kept it from believing them. | It believes a confirmed finish of its own attempt, or of a later one. |
| 1 in 1,000 | A host had written the finish, and left its attempt behind a cut before it heard that most disks had. The others sent no messenger, since its disk had the record, and it waited for ever. | A status says whether its host knows the end. One that has gone without that gets a letter. |
| 1 in 2,500 | A letter came while a launcher said farewell. The messenger counted it as delivered, but only a launcher that was not yet closing read it. | It is read in every state. |

The last two showed only once the checker held the run to the messenger's promise. Until then an operator's `resume` hid them, and 40,000 schedules passed.

An independent check then used scenes to show that a launcher which sleeps through a stop at a checkpoint could end a *new* `resume` with 75. A sweep of 480 such scenes showed it in 85.
The new one entered the sleeper's attempt, or took its exit code as a standby, or was listed by it as paused. Now a disk that shows the pause keeps a later `resume` out, a few launchers' 75 ends no standby, and a sleeper lists only
the lives that it knew before it slept. Asking instead whether a standby had heard most of the attempt's launchers left 43, since a sleeper passes old standings on as new. A first form of the fix left a host waiting that had rebooted during the stop, which one schedule in 100,000 showed, so a 75 from most launchers still counts. One scene is left, and is meant: the
machine behind the cut was itself given `stop --at-checkpoint`, which is still waiting, and so stops the next attempt that it joins.

## What the checker excuses

Each of these first showed as a complaint. The first three are in the manual's limits.

- A run whose only disk is lost before its first attempt is gone.
- A host with no record of the run waits for a machine that is gone for ever, before it believes the end.
- A host that was away waits for another's `resume` if all who saw the end went down with their machines or disks, or it went down itself after it had heard. [A wider excuse hid bugs](../bugs/a-host-misses-the-end.md). So it does if its disk has the claim of an attempt that was never won, which it cannot tell
  from a run that was created again, or if a shared folder failed between the finish's record and its confirmation.
- Once a host has exited with 2 for an unmounted folder, the others exit on its last report, even if the folder is back by then.
- A paused founder may start ranks of an old attempt after the end. They can confirm nothing.
- A stop that meets the finish may leave half of the disks with each. All hosts exit with 143, "not for good", and the next `resume` records the finish.

## What is left

- **The folder is larger, and was meant to be smaller.** The state machine added 540 lines of C++, and with the fixes it has 14,130. The next step would be to give jobs with no name the attempts' way of founding, with
  an offer, so that `gathering.*` and the invitations go (about 350 lines). One table of "who can do without me" would replace the two rules for a hung disk, and one recorder `RunEnding` and `RunPause`.
- The simulator has no jobs without a name, and no standard input, builds, copied disks or scheduler. `StrandedWatch`, `LostMachines`, `ErrandRunner` and the input's rules still lie in the driver.
  Each reads only statuses and a few facts of processes, and could move as `AttemptWatch` did.

## Wrong guesses

- I expected the folder to shrink, since three pairs became one each. It grew: the facts and actions had to be named, and the drivers had to fill them in.
- The first probe of a standby's disk was made before the watcher had been told the time, so a slow disk was unfit at once. The simulator's driver had the same mistake, and no promise saw it. A real test did.
- The simulated driver gave a host two lives where the real one has one, so a pause never found its standbys there. No promise saw that either, since the exit code ended them.
- Of 14 planted bugs, the first schedules and scenes missed three. Two needed a second spare, so that a part could lie on spares alone. The third's scene did not reach its moment.
