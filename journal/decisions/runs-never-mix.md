# A process founds a run or names one

## The problem

One command meant both "start a job" and "bring this machine back". A run had a random number, but a newcomer was *told* it, and
the launchers guessed who deserved that: from its command, from whether its predecessor had been seen to go, from a note of the last stop,
and from waits of 3 s and 4 s. Each guess mended one story and left the next. With one killed process, these all succeeded:

| story | sum | right |
| --- | --- | --- |
| Under `--restarts`, a script's first program enters the others' second | 301 | 400 |
| After `;`, a rank's second program enters the others' first | 103 | 4 |
| A launcher is killed, and its script's next job enters the old run | 102 | 3 |
| Two machines miss a stop, and take in the next job | 102 | 3 |
| A launcher outwaits another, and runs with that one's next command | 201 | 3 |
| Two `mpirun`s with one key swap tasks | 202 | 4 and 400 |

The same guesses kept right machines out: after a power cut, after an old stop, and when half came back at once.

## The decision

A newcomer *brings* the run's name. `src/launch/gathering.hpp`, `src/bootstrap/run_gate.hpp` and `src/runtime/stage.hpp` have the rules.
None changes who votes: they decide only which processes link, and which admissions a rank hears of. So the Spin model is as it was, and does not cover them.

## Options

The rejected ones were not built, unless it says so.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who names a run of launchers? | All, from their random numbers, once each has said that it has met all. | The first machine, once all have been heard. A dead launcher then counts as come, unless a rule of 3 s guesses otherwise. |
| And a run started by hand? | The nonce of the first map's ballot, which all agree on anyway. | A new field in the agreement. A name that the user gives, since a script gives its next job the same. |
| What does a plain command do at a live run? | It says so, and waits for the run to end. | Failing at once: the run may be the script's last job, which is just ending. Failing after the usual 120 s, which was built first: a script that had lost one launcher would then skip a job every two minutes, and found a later one with the others' next. |
| Whose commands must be equal? | The launchers', and those of the processes that call `join()`. | Only the launchers'. A program that fails *before* `join()` is not counted, so in `model 1; model 2` that rank's second would found with the others' first. The price is `--programs-differ` for `model input.$GRIDCAST_RANK`. |
| Does a `join()` that never got in count? | The rank's later programs under that name are refused. | Counting it: a restarted script that skips a program fails once, and is then level with the wrong stage. Not counting it: a program that is killed in `join()` is replaced by the next. |
| How do ranks learn the run and the key? | From the launcher's mailbox. | Variables, which a program's own settings outrank. |
| How do two jobs on the same hosts get different ports? | From a checksum of `job-name` and the scheduler's job. Tasks on one host get a loopback address from it too. | Searching for free ports: every launcher must then call each candidate, and a machine that returns must get its old ones. |
| What names a job of MPICH's `mpirun`? | The `--control-port` of the proxy behind `PMI_FD`, since no variable does. | Speaking PMI, which would use up the task's one socket. |
| What of a program with no launcher and no grid? | It is a job of one rank, unless a known variable shows another launcher. | Always refusing, which breaks `./model`. |

By calculation, two named jobs of 64 ports each overlap in 0.8% of pairs. One then fails to start, and says why.

## Seen

The main job ran on 1,024 processes under 32 launchers on one busy machine (`benchmarks/machine-returns build/gridcast 32 32 --scale 200`). One launcher was
killed and came back with `--rejoin`: the maps had 1,024, 992 and 1,024 nodes, with no wrong result and no conflict.

## What is left

- Equal commands that meet as founders are one job. If members of an ensemble differ only in their environment, and a machine or rank skips one without
  having met anybody, only a `job-name` tells them apart. Folders and variables differ between the machines of right jobs too.
- The variables of torchrun, Flux, PALS, PBS and LSF are from memory, and were tried only by setting them.
- The guesses' code went, but founding by hand, stages, and the printed command are new, and the launcher's parts each have a header. So the source grew.

## Signals

SIGUSR1 killed the launcher, and so its ranks, and SIGTERM left them 2 s. Slurm leaves 30 s by default, so the grace period is 25 s. A second SIGTERM used to kill at
once. But a scheduler and `mpirun` may each send one, so now only a second Ctrl-C does.
