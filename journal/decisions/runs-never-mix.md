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

A newcomer *brings* the run's name. `src/launch/host/gathering.hpp`, `src/bootstrap/run_gate.hpp` and `src/runtime/stage.hpp` have the rules.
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

## Members of an ensemble

At first only arguments were compared, on the wrong guess that folders and variables differ too much between the machines of right jobs. An independent check then ran
three jobs in turn that differed in one variable, and struck a launcher as they gathered: 9 of 48 scripts summed two jobs. A rank's script that skipped a member gave 103 for 4.

| option | verdict |
| --- | --- |
| A job on several machines must be named. | Rejected. A loop gives every member the same name. |
| A name founds only once, by a file on each machine. | Rejected. It refuses the commonest right use, the same command tomorrow. And a machine that skipped the member has no such file. |
| A rank's script may not repeat a command under one name. | Built. Alone it still gives 103, since the rank that skipped repeats nothing. But such a script now fails in every run, with or without a fault, so it gets its names. |
| Founders compare their folders and variables. | Built (`src/config/variables.hpp`). Where a launcher, `srun` or `mpirun` gave the variables, only a script's changes count, so machines may differ. Elsewhere all count but a login's. |
| A `job-name` switches that comparison off. | Rejected. Users would answer the refusal with one name for all members. `may-differ` gives up only the variables that it lists. |

The same 48 scripts then summed no two jobs. The list of a login's variables is no guess at what a user meant: one that it lacks costs a refusal, which prints the flag to add.
Unlike machines, or launchers started by `pbsdsh` or in containers, will need that flag. No real cluster was tried.

**What cannot be told.** Machine B's launcher dies before its first message. B's input file changes, and the same command runs there again. Either an operator has mended B's input
and wants to join A, or B's script has gone on to its next member. Every message and file is the same in both stories, and inputs differ between the machines of right jobs.
Only a name can say which is meant. The same holds for whatever a user lets differ, and for the first run of a rank's script that repeats a command.

### Can another interface tell?

Take the hardest story: B's script skips a member without running anything of ours. B's next launcher is then in the very state of one that came late to that member. So the two can
differ only by something that reaches the command from outside, anew for each member. Either the user writes it, or we make it. None of these was built.

| design | what it stops | what is left, and the cost |
| --- | --- | --- |
| **The user writes it.** A job on several machines needs a `job-name`, and each machine records it, so that a name founds only once. | The loop that gives all members one name is refused at its second member, in any run with no fault. | In the run with the fault, B has no record, and the sums still mix. Every job on several machines needs a new name each time, even after a typing error, and a record that outlives reboots. All such commands of `82ee616` stop working. |
| **We make it.** One machine draws a ticket for each job, and every launcher must bring it. | All of it, if the ticket and the member's input travel together. | That takes one place which starts each member on all machines. `srun` and `mpirun` are that place, and their job is already the ticket. Scripts that run apart would read it from a shared file, where B finds the ticket of the others' member and still has its own next input. |
| **We count.** Each machine numbers its launchers, and founders need equal numbers. | A launcher that began, and was then killed. | Not the skipped member. And the operator's second try on B is refused too, until all the counts are reset. To count within one script only would be a guess from the process tree, which `timeout` and `ssh` both defeat. |

So no interface tells the two apart in the run that matters, unless the members have their own names or one starter, and both of those work today. Giving two jobs one name is
therefore a program's own error, like giving two calls one buffer. It is listed under that heading, and keeps its test.

## A script's later programs, by hand

They inherit `GRIDCAST_REJOIN`, and with no launcher nothing counts them. Letting a named process found whenever it meets founders would be a guess from timing.
So the run's name holds 16 bits of its program, and 8 that tell a mistyped name from another program's.

## Other starters' variables

Starters nest, so Slurm's count of one says nothing of a `PMIX_RANK` unless the namespace is Slurm's. MPICH's `-pmi-port` was run, and gives `PMI_ID` and no count.
`WORLD_SIZE` is in torchrun's manual, and `FLUX_JOB_SIZE` in Flux's. Those of PALS, ALPS, `jsrun` and `blaunch`, Slurm's namespace, and a PBS script's `PBS_TASKNUM=1` were found only in
other projects' code and logs. Nothing confirmed what `pbsdsh` gives its tasks.

## What is left

- The guesses' code went, but founding by hand, stages, and the printed command are new, and the launcher's parts each have a header. So the source grew.

## Signals

SIGUSR1 killed the launcher, and so its ranks, and SIGTERM left them 2 s. Slurm leaves 30 s by default, so the grace period is 25 s. A second SIGTERM used to kill at
once. But a scheduler and `mpirun` may each send one, so now only a second Ctrl-C does.

A rank that saved and exited with 143 still had its node's others killed: 3 of 6 saved. Treating any exit as leaving would miss a rank that raises the signal again. Only delaying the kill would
hold a rank in its call until the grace period was over. So while the launcher's note says that the period runs, the node dies and its ranks get `evicted`.
A scheduler signals ranks and launcher at once, so a rank waits 40 ms for that note. Under a launcher, that is added to the time until a local rank's death is noticed.

## What all the work on wrong answers did to the source

It was meant to leave `src/` shorter, and left it about 200 lines longer. These are net lines without documents, by `git show --numstat`.

| part | commits | lines |
| --- | --- | --- |
| Operations own what they use | `b4a6c77c`, `35cbf2ff` | -774 |
| Typed Fortran | `78f21985`, `ab4e1a0f` | -718 |
| Founding and naming runs, and signals | `2d8e6a3d`, `3dc7e017`, `00b7b0a6`, `bccdeb25` | +1,389 |
| Names as paths | `135fdc9f`, `5f5bd20e`, `9f057678`, `4fde6a94`, `7ee864d2`, `f03de9c1`, `c34eb054`, `eb6ba693` | +149 |
| Two evictions, and NumPy 2 | `0f4d8f24`, `5ec462a7`, `67d6d2ad` | +172 |
| All | | +218 |

The estimate for runs was 300 out and 250 in. It had not counted founding by hand, comparing variables, or the grace period. A search of `launch`, `bootstrap` and `config` afterwards found no unused name,
and only two things written twice: the passing of files, and a text's checksum. Writing them once saved about 20 lines.
A second search, of all of `src/`, found no name that is only declared, and no six equal lines. In these parts, runs of three were Fortran's declarations and a few constants. So the aim stays missed.
