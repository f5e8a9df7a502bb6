# What the fixes since `24e4f93` cost

Each figure is the median of three runs, with their range, taken in turn with `24e4f93` on an idle virtual machine of 32 EPYC cores.
All are 1,024 processes of `gridcast bench WORKLOAD --scale 10`, but for the short sums, which are not scaled. No run had a wrong result
or a conflict, and neither workload with faults had an eviction. The first three workloads ran at `d442b48`, and the others at `69e8574`.

| | `24e4f93` | with the fixes |
| --- | --- | --- |
| Main job: a timestep, in s (6 a run) | 5.028 (5.027 to 5.037) | 5.043 (5.043 to 5.050) |
| its CPU, in s | 63.5 (61.4 to 63.9) | 69.3 (66.9 to 74.6) |
| its largest node, in MB | 79.7 | 81.7 |
| `damaged.toml`: a timestep, in s (3 a run) | 5.32 (5.32 to 5.33) | 5.59 (5.56 to 5.70) |
| its CPU, in s | 84.8 (80.3 to 88.9) | 97.4 (93.8 to 98.2) |
| `short-sums.toml`: a timestep, in s (3 a run) | 2.51 (2.41 to 2.52) | 2.41 (2.28 to 2.66) |
| `faults.toml`: all 10 timesteps, in s | 54.9 (54.7 to 55.0) | 55.1 (55.1 to 55.4) |
| `worn.toml`: all 13 timesteps, in s | 71.0 (70.6 to 71.6) | 71.3 (70.8 to 73.2) |

So the main job takes 0.3% longer and 9% more CPU, and a damaged grid 5% longer. Those were not traced to single fixes. Meshes,
real links and several ranks a node were not timed in this way.

Two were timed again at `fbf0a6f`, after most of the later fixes:

| | `24e4f93` | with the fixes |
| --- | --- | --- |
| Main job: a timestep over its bound | 1.061 (1.060 to 1.063) | 1.065 (1.063 to 1.067) |
| its CPU, in s | 62.5 (61.0 to 63.8) | 69.6 (69.0 to 71.1) |
| its largest node, in MB | 79.9 | 81.5 |
| `link-faults.toml`: all 15 timesteps, in s | 77.2 (77.1 to 77.6) | 77.5 (77.4 to 77.5) |

And again at `5b70bcd`. The ranges of CPU overlap here, so the 9 to 11% above did not show, and why is not known.

| | `24e4f93` | with the fixes |
| --- | --- | --- |
| Main job: a timestep over its bound (5 a run) | 1.061 (1.060 to 1.071) | 1.065 (1.064 to 1.065) |
| its CPU, in s | 62.2 (58.0 to 67.7) | 62.5 (59.8 to 65.0) |
| its largest node, in MB | 79.8 | 81.6 |
| `faults.toml`: all 10 timesteps, in s | 54.8 (54.7 to 54.9) | 55.0 (55.0 to 55.1) |

The main job once more at `e6f3c9f`, on a noisier host:

| | `24e4f93` | with the fixes |
| --- | --- | --- |
| A timestep over its bound (5 a run) | 1.068 (1.063 to 1.075) | 1.069 (1.067 to 1.072) |
| its CPU, in s | 75.6 (72.5 to 82.4) | 78.7 (72.9 to 83.8) |
| its largest node, in MB | 79.9 | 81.7 |

And at `2454cda`, on a noisier one still:

| | `24e4f93` | with the fixes |
| --- | --- | --- |
| A timestep over its bound (5 a run) | 1.079 (1.077 to 1.080) | 1.085 (1.080 to 1.090) |
| its CPU, in s | 92.9 (91.3 to 93.1) | 94.9 (87.8 to 98.3) |
| its largest node, in MB | 80.0 | 81.8 |

## Memory and availability

- A leader has seven threads for three.
- On very crowded cores a job begins more slowly. With 575 processes on two, `24e4f93` made 14 sums in the first 27 s (one run), and later versions under 3 (six runs). That was not traced to a fix.
- A blocking call [copies both its buffers](../bugs/exception-destroys-a-buffer.md) if the program has several threads, other than OpenMP's idle ones, and is refused if there is no memory for that. **The promise of a fixed window (L6) did not allow that.**
- A throw while a custom operation's call is open [takes a snapshot of the process](../bugs/exception-destroys-a-table.md), which L6 did not allow either. A rank whose operation cannot run there is evicted.
- A rank's custom operations [take turns](../bugs/operations-share-scratch-space.md), however long one takes.
- Once the world has been split, a call with a custom operation [borrows no links](../bugs/slow-operation-keeps-borrowed-links.md), and can take 2.5 times as long.
- Beyond 16 calls that wait for late ranks, a node's data [waits until all have called](../bugs/late-rank-buffers-a-window-per-communicator.md).
- A node that keeps stalling [may be evicted](../bugs/recurring-faults-freeze-the-job.md), where it used to freeze the job.
- A machine cannot come back with another command, or to a run that has lost its majority. The ocean ends once a rank has been missing for 30 s.
- Nor can it come back to a run that [was stopped on it](../bugs/missed-stop-lets-the-next-job-in.md), until a file is removed.
- On several machines, a command that starts nothing [ends 4 s later](../bugs/launcher-that-gave-up-still-counts-as-come.md).
- A slow port [is named later, and less often](../bugs/slow-port-gets-healthy-ones-blamed.md).
- A recovery waits up to 15 s longer for members [behind a node that keeps dying](../bugs/a-node-behind-one-that-keeps-failing-is-evicted.md).
- A second process of a node that is in the job [costs a recovery at least every 5 to 10 s](../bugs/a-node-answers-a-survey-twice.md), while it keeps asking to join.
- A link or node that fails twice in quick succession comes back about 5 s later.
- A job on several machines that loses [exactly half](../bugs/half-the-nodes-restart.md) of its nodes for good, but not the lowest, waits for `isolation-timeout`.
- A rank that waits for one subgroup for over a second, while another waits for it, [costs one or two recoveries](../bugs/subgroup-hung.md). With no other, it [costs one](../bugs/subgroup-circle-goes-unseen.md).
- A call whose deadline passes behind an earlier call [always fails](../bugs/deadline-behind-an-earlier-call.md), where it could get through during a cool-down.
- Each split or subgroup takes [a round trip over all live nodes](../bugs/communicator-forgotten.md), and each node keeps a register of all open communicators.
- The drop-in [takes long float sums on one machine too](../bugs/bits-differ-with-the-machines.md), where the host was 2 to 8 times as fast on a busy one. It does
  [p times the work](../bugs/mpi-own-operation-not-compared.md) for an operation of mpi4py's on p ranks.
- With `evict-silent` off, as under the drop-in, each link has [two more connections](../bugs/raw-child-hides-a-death.md).
- The drop-in's `MPI_Init` leaves [two idle connections](../bugs/mpi-waits-a-year-after-deaths.md) on each link.
- Where a node's ranks are on two machines, the drop-in puts [a short sum](../bugs/mpi-lone-sum-hangs-on-a-split-node.md) before each reduction, barrier and allgather.
- A custom operation whose code was made at run time [needs a signature](../bugs/run-time-code-counts-as-one.md).
- In Python, a plain integer's minimum, maximum or product [moves 128 bytes for each rank](../bugs/python-long-integers.md).
- A checkpoint that the ocean cannot read [stops it](../bugs/ocean-takes-a-read-error-for-damage.md) until the file is mended or moved.
- `custom<T>` [is refused](../bugs/operation-for-another-type.md) on elements of another type, even where `T` merely wraps it.
- Sums may have [other bits](../bugs/bits-differ-with-the-machines.md) than before.
- A Fortran call [copies its output first](../bugs/fortran-in-place-part-zeroed-by-a-failure.md), and a failure does not zero one that may be a copy of the input.
- Fortran's assumed-rank arguments need `allgather_any_rank` for `allgather`, and `class(*)` arrays are refused.

## Formats and protocols that changed

Nodes of different versions refuse each other, as before, and C++ and Fortran programs must be compiled again.

- Between nodes: the handshake, hellos, the farewell, the agreement's messages (now in pieces), a recovery's report, decisions (which hold the register), the records of splits, pongs, and some new kinds of message.
- Between a leader and its local ranks: the greeting, heartbeats, calls, and operations.
- Between launchers: their log, the greeting of `status` and `stop`, and the call that wakes a rank on standby.
- Files: `gridcast-job`, a rank's note that it left as an outsider, the note that stops a job, the one that remembers a stop, flight recordings (version 3), and the digest of the ocean's checkpoints, whose old form is still read.

Each bug's own file, from [the index](../README.md), has the rest.
