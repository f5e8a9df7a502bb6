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
