# Trying it as a new user

## How

A minimal Debian 12 from `debootstrap`, with only `git` and `make` added, and later `sudo`. A user who
is not root cloned the repository and followed the README. The host had 32 cores, and other work kept
its load between 40 and 900, so every time here is a slow one.

| step | cores | result |
| --- | --- | --- |
| `make run`, with no `sudo` | | Stops, and prints the `apt-get install` line for root. |
| `make build`, with `sudo` | 14 jobs | 2 min 50 s with its packages, and 17 CPU minutes. No warning. |
| `make test` | 2 | 435 passed and 3 skipped, in 316 s. The 3 need Slurm and root, or `promtool`. |
| `make run` | 2 | 1 min 56 s at scale 200. No wrong result and no conflict, but 1.90 of the bound. |
| The first program | 2 | `6 ranks sum to 21`. Started with no launcher, it is a job of one rank. |
| The MPI drop-in | 2 | Refused at first: see below. Then 1,040 calls taken on 4x4, in 1.5 s. |
| `make deb`, and installing it | | The C++ example builds with `pkg-config` and runs, and so does the Python one. |

Nothing was missing from `tools/packages.txt`. Its groups `ci` and `lint` were tried there on the
model, `promtool`, two files' lint and an empty sanitized program. The group `slurm` was not.

## What confused, and what changed

- The README's MPI line could not be run. It named a program that does not exist, and Open MPI refuses
  64 ranks on fewer cores. It now builds a plain MPI program, oversubscribes, and prints the summary,
  without which nothing shows that Gridcast did anything. A test runs it, with the other quick commands.
- On 2 cores `make run` misses all ten windows. A timestep costs 15 CPU seconds against a bound of
  4.7 s, so idle cores would miss them too. The output gave the cause, and now the README warns of it.
- That run said that it used 84% of the cores, and that other programs took 82%. The first is of its
  2 cores and the second of all 32, as it now says.
- The README did not say that installing packages needs root or `sudo`.

## The first whole run of CI

From a fresh clone with no compiler cache, on the loaded host, `.ci/run` took 6 min 54 s and 114 CPU
minutes, and left no process behind. At that rate 2 cores need about an hour, which was not tried.

The sanitizers found one bug. A rank that left at `exit` waited for its node's last notice and not
for its thread, which was still closing links while Asio's statics were destroyed. One idea was never
to run the library's static destructors. But one of them may be what flushes the program's `std::cout`,
so the rank now waits for the thread. The test failed in four of four runs before, and none of ten after.

To look for flaky tests, those that start processes ran in random order, 32 at a time on 12 or 16
busy cores: six rounds plain and four sanitized. Only the audit failed, three times, because two of
those rounds at once shared its folder. One build folder can hold only one `ctest` at a time.

## A second trial, with a night on call

This followed the changes in [traps.md](../decisions/traps.md). **Whoever made those changes also ran this trial**, so it
shows what breaks, and not what a stranger would fail to guess.

The new user's part began with a clean clone: `make build`, the first program, `pip install .`, and then
wrong guesses at flags, variables and Python calls, and the bare program under both `mpirun`s and `srun`.
`make run`'s page was looked at in Chromium. The operator had four network namespaces on a bridge, each with its own host
name, working folder and temporary folder. To lose one, its link was taken down and then all its processes were
killed, so that nothing said goodbye. Slurm and `mpirun` ran on one machine only.

| trial | result |
| --- | --- |
| The ocean model, with one machine lost and brought back | `status` named the host when asked a second later, and the launchers after 15 s. The same command brought it back. |
| The benchmark, likewise | All four exited with 0, with no wrong result. |
| Two nodes crash and are rerun; Ctrl-C and a rerun | All four exited with 0, and no old death was told again. |
| One machine has another `--timesteps` | All four exited with 2, and three named the odd one. |
| `scancel`, with one rank late | The story has three ranks in the collective and that one outside. |

It found these, which are mended:

- **A machine that was cut off told the operator to restart the other three**, which were well. Its `status` now
  says that no majority answers, and a launcher no longer takes silence for a crash.
- `gridcast stop` said "on every machine in reach" and exited with 0, while that machine ran on. It now names it.
- With a wrong key on one of four machines, one of the other three still said that it had not come, since a
  launcher calls only some of the others. They now pass on who refuses them.
- While the launcher waited for a machine, `status` asked whether the job was running.
- `status` spent a line on each node of a lost host, and `story` would not look for the running job.
- After a machine's loss, the benchmark's advice named no machine. A launcher that came back said nothing at all.
- `bench --op` refused the `--bytes` and `--algorithm NAME` of `plan`, `run -n 4` gave no hint, and
  `GRIDCAST_LOG_LEVEL` no suggestion. The verdict did not say that the naive tree was simulated, and the
  README never mentioned `status`.

These remain:

- A launcher that came back gives the wrong cause for the timestep that it missed. Launchers time events by their own clocks.
- A rank that exits while the others are in a collective warns that it was evicted. Their `mismatch` says what happened.
- After `gridcast stop` or `scancel`, a story ends with lost links, since some machines end a moment before others.

## An independent trial

Someone who had read none of the code followed the README and its links from a clean clone, and then ran the
ocean model on the four namespaces above. The host's load was 150 to 500. Crashes with a rerun, Ctrl-C on one machine and
the benchmark on four were repeated with the second trial's script. Slurm, `make test` and the page's zoom were not tried.

These worked as written: C++, C, Fortran and Python, under a prefix too; `pip install .`; `make run`, and its page in
Chromium; the drop-in; and the messages for `mpirun` on a native program, a misspelt variable, mismatched calls, a crash
after `printf` and a rank that never joins. Ctrl-C and SIGTERM left a story. So did the operator's part: `slots=`, a wrong key,
a machine lost and brought back, a cut between two machines, `status`, `story` and `stop`.

It found two traps, which are mended:

- **With one machine's network held to 500 kbit/s, `status` said to run the job's command again there**, which
  restarts nothing. A host that is up refuses calls to a node that has ended. So if it refuses none, and some of its
  nodes are in touch, `status` now says to look for a slow network or a stopped process. The test stops a process:
  a second try with the slow network left no node silent.
- **`gridcast run` on a plain MPI program ran a lone MPI job for each rank, and exited with 0.** It now warns, if the
  executable names an MPI library and not Gridcast. A warning whenever no rank joins would also have caught
  scripts and mpi4py, but it would be noise for `gridcast run -- hostname`.

These remain:

- A machine so slow that none of its nodes answers or is heard still looks lost. At 500 kbit/s the job spent most of the time
  in recovery, and often `status` had no `To do`.
- The drop-in suggests nothing for a misspelt variable when it starts no node. For `GRIDCAST_GIRD` it says only that
  `GRIDCAST_GRID` is not set. Misspelt flags and commands get no suggestion either.
- An outcome says that a crashed rank "left", which is also the word for a good end. The launcher's line has the signal.
- On an overloaded host, the benchmark on four machines said both that the CPU set its times and that the cause was not found.
- `pip install .` compiles for 3 to 5 minutes, and only then finds out that it cannot fetch NumPy.

## An independent check of founding and rejoining

With only the manual, at `ab4e1a0f`: an install under a prefix, a program that checks every sum, and two network
namespaces. A killed node, a killed launcher with `--rejoin`, `status`, `story` and `stop` worked as written.

| then | result |
| --- | --- |
| 96 scripts of three jobs that differ in name or arguments, with a launcher late, killed, paused or stopped as they gather | No wrong sum and no hang. |
| 48 more whose jobs differ only in their environment. All had `--patience 3s`. | 9 had wrong sums: a machine went on to its next job, and founded that with the others. |
| 150 folders of the ocean's checkpoints from `82ee616`, with files missing, damaged, old or swapped | 59 ended with the right bits, and 91 were refused and left unchanged. |
| 12 named jobs at once, and 6 under `mpirun` | All right. |

These remained at `7ee864d2`. The manual now warns of the first four:

- A script that loops over equal commands gets a wrong sum if one rank's member fails before `join()`.
- After SIGTERM, a rank that saves and exits with 143 kills its node's other ranks in mid-save: 3 of 6 saved.
- A script that is restarted by hand passes `GRIDCAST_REJOIN` to its next program, which then fails on every rank.
- A `#!` script in another folder on each machine is refused, since its path is its interpreter's argument.
- Under MPICH's `mpirun -pmi-port`, each process is a job of one rank, without a word.
- After a node's restart and then its machine's, a sound link was called cut in 8 of 10 runs, and was back 12 s later.
  `82ee616` did so in 9 of 10.
