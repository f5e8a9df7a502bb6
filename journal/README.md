# The journal

The project's history. Each entry is true of the commit that it was written for, and [the manual](../README.md) describes today's product.
Every decision and measurement has a line here. A bug is found by its file's name.

| folder | an entry holds |
| --- | --- |
| [decisions](#decisions) | A design problem, every option that was tried with its numbers, and the wrong guesses. |
| [measurements](#measurements) | Runs, campaigns and independent checks, with their commits and machines. |
| [bugs](bugs) | How a bug showed, its cause, its fix, its test and what the fix cost. |

## Decisions

### Plans

- [The form of plans](decisions/form-of-plans.md)
- [Proving plans](decisions/verifier.md)
- [Choosing an algorithm](decisions/choosing.md)
- [One model of load](decisions/model-of-load.md)
- [What a node spends on planning](decisions/planning-time.md)
- [Packet size](decisions/packet-size.md)
- [Plans for large and damaged grids](decisions/large-grids.md)
- [Relieving the fullest ports of combs](decisions/regrafting.md)
- [Workloads that nobody tuned to](decisions/odd-workloads.md)
- [Odd calls that had become slower than in `82ee616`](decisions/odd-calls-against-82ee616.md)
- [Simulating and starting thousands of nodes](decisions/thousands-of-nodes.md)
- [Simulating on threads](decisions/simulating-on-threads.md)
- [Packets for a rate that nobody gave](decisions/packets-for-any-rate.md)
- [Long broadcasts](decisions/long-broadcasts.md)
- [Long reductions](decisions/long-reductions.md)
- [Batches, and mismatches without a recovery](decisions/batches.md)
- [Exchanges with any peer, and all-to-alls](decisions/exchanges.md)
- [Reproducible sums](decisions/reproducible-sums.md)
- [Exact sums](decisions/exact-sums.md)
- [Shallow trees for a broadcast or a reduce](decisions/shallow-trees.md)
- [Damaged grids, meshes and odd shapes](decisions/damaged-grids.md)
- [Rows and columns around holes](decisions/rows-and-holes.md)
- [Keeping damage inside its machine](decisions/combs.md)
- [Long collectives where passing a packet on spends the port](decisions/ports-without-routers.md)
- [Filling all four links](decisions/four-ports.md)
- [Planning with links that are slow](decisions/slow-links.md)
- [Sharing links between communicators](decisions/sharing-links.md)
- [Late nodes](decisions/late-nodes.md)
- [Plans at any scale](decisions/plans-at-any-scale.md)
- [Noisy hosts](decisions/noisy-hosts.md)
- [Nodes of four ranks, 33 to a core](decisions/crowded-ranks.md)
- [Keeping the clock on 32x33](decisions/keeping-the-clock.md)

### Agreement and links

- [Commit and agreement](decisions/commit-and-agreement.md)
- [One table says which node holds each rank](decisions/table-of-ranks.md)
- [Spares take over the ranks of dead nodes](decisions/spares.md)
- [Checkpoints in memory](decisions/checkpoints.md)
- [What a late death costs](decisions/cost-of-a-late-death.md)
- [Planning on the ranks' homes](decisions/planning-on-homes.md)
- [Going home, retiring, and slow ranks](decisions/retiring.md)
- [When a whole row is lost](decisions/lost-rows.md)
- [Saves after a lost row](decisions/saves-after-a-lost-row.md)
- [Remaking lost copies without the program](decisions/remaking-copies-unasked.md)
- [Keeping the nodes that a second lost row cuts off](decisions/keeping-needed-nodes.md)
- [Choosing partners quickly, and once](decisions/choosing-partners-once.md)
- [Checkpoints on disk](decisions/checkpoints-on-disk.md)
- [Older checkpoints, the archive, and another grid](decisions/older-checkpoints.md)
- [Going back is a request, and the run decides](decisions/going-back-is-a-request.md)
- [Older checkpoints are ordered by the run's history](decisions/older-checkpoints-follow-the-runs-history.md)
- [Named runs and their attempts](decisions/named-runs.md)
- [A launcher that can be simulated](decisions/a-launcher-that-can-be-simulated.md)
- [Disks belong to machines](decisions/disks-belong-to-machines.md)
- [Going on after a link fails](decisions/going-on.md)
- [Waiting without a majority](decisions/isolation.md)
- [Telling a bad link from a slow node](decisions/judging-links.md)
- [A link is up once a full-size packet has crossed it](decisions/full-size-packets.md)
- [Measuring what a link carries](decisions/measuring-links.md)
- [Striking links, and checking that collectives go on](decisions/striking-links.md)
- [A communicator that fails again and again](decisions/repeated-failures.md)
- [A name is a path, and means the latest split](decisions/names-are-paths.md)

### Rules in place of guesses

- [Losses, deaths, ends and stops: rules in place of guesses](decisions/ending-by-rules.md)
- [`survive()` and stops in C, Fortran and Python](decisions/surviving-in-other-languages.md)
- [A restore closes every name whose teams have changed](decisions/a-restore-closes-changed-names.md)
- [A checkpoint on disk says which names have changed](decisions/names-on-disk.md)
- [A call inside a batch takes no number outside it](decisions/inner-calls.md)
- [Code is compared once, and a newcomer with the rank that it replaces](decisions/code-is-compared-once.md)
- [First loads are of one version](decisions/first-loads.md)
- [A spare has a copy of the input](decisions/a-spare-has-a-copy-of-the-input.md)
- [A process starts with its rank's input](decisions/a-process-starts-with-its-ranks-input.md)
- [Two losses that are limits, and why no rule removes them](decisions/a-disk-remembers.md)

### Replay and messages

- [Saves that the library times](decisions/timed-saves.md)
- [Replay on listening spares](decisions/replay.md)
- [Holding the world](decisions/holding-the-world.md)
- [How idle spares listen](decisions/listening.md)
- [Where a replay's records lie, and what a death costs](decisions/replay-records.md)
- [Sending images home ahead of a move](decisions/sending-images-home.md)
- [What deaths and repairs cost when they overlap](decisions/what-repairs-cost.md)
- [Fewer forced saves, and going home in the slack](decisions/fewer-forced-saves.md)
- [Replaying batches](decisions/replayed-batches.md)
- [Messages between ranks](decisions/messages.md)
- [A message belongs to one life of its communicator](decisions/one-life-for-a-message.md)
- [A message spoils a record only until the next save](decisions/messages-and-replays.md)

### Transport and the emulator

- [Short calls on real links](decisions/short-path.md)
- [Short calls: meetings for all, and links in memory](decisions/short-calls.md)
- [Sums of middle length, and grids over 3x3](decisions/middle-sums.md)
- [Several cores for the links](decisions/cores-for-links.md)
- [The link threads add, write and forward](decisions/work-on-link-threads.md)
- [Tags on cores without AVX-512](decisions/tags-without-avx512.md)
- [Link threads on a full machine](decisions/threads-on-a-full-machine.md)
- [Staying awake on a busy host](decisions/busy-hosts.md)
- [A leader's memory for packets](decisions/packet-memory.md)
- [Carrying packets between 1,024 processes on 32 cores](decisions/transport.md)
- [The emulator: bytes early, times exact](decisions/emulator.md)
- [Describing the machine apart from the emulator](decisions/forwarding.md)
- [What a packet costs the CPU](decisions/cpu-per-packet.md)
- [The first timestep, and the tail](decisions/first-timestep.md)
- [Stalls between machines](decisions/between-machines.md)
- [Where a large real job loses its time](decisions/large-real-jobs.md)
- [Authenticating every frame](decisions/signing.md)

### A rank's process

- [A request's operation owns what it uses](decisions/operations-own-what-they-use.md)
- [Endings](decisions/endings.md)
- [Leaving or dying](decisions/leaving-or-dying.md)
- [Forked children](decisions/forks.md)
- [A typed Fortran module](decisions/typed-fortran.md)
- [Programs' and compilers' errors that go unnoticed](decisions/errors-that-go-unnoticed.md)
- [A node's ranks move their own bytes](decisions/local-stage.md)
- [Buffers that a node shares, and what a node holds](decisions/shared-buffers.md)
- [Shared results in checkpoints](decisions/shared-results-in-checkpoints.md)
- [Calls in place](decisions/in-place-calls.md)
- [A refused call takes its number](decisions/refused-calls.md)
- [A failure that nobody looks at](decisions/unchecked-failures.md)
- [Stalls in a rank's own process](decisions/stalls-in-the-rank.md)

### MPI programs

- [The MPI drop-in](decisions/mpi-drop-in.md)
- [Which calls the MPI drop-in takes](decisions/taking-calls.md)
- [Starting the drop-in's nodes late](decisions/starting-nodes-late.md)
- [A libfabric provider beneath the site's MPI](decisions/provider.md)
- [Open MPI's usual path over the provider](decisions/open-mpis-usual-path-over-the-provider.md)
- [Starting MPI programs, and their attempts](decisions/starting-mpi-programs.md)
- [Preparing a model's restarts without a guess](decisions/preparing-restarts.md)
- [Fencing the ranks of an MPI attempt](decisions/fencing-mpi-ranks.md)

### The launcher and the tools

- [Standby machines](decisions/standby-machines.md)
- [Starting a job on many machines](decisions/placement.md)
- [A process founds a run or names one](decisions/runs-never-mix.md)
- [Jobs that can never go on](decisions/stranded-jobs.md)
- [Names that move, IPv6 and signals](decisions/sites.md)
- [A site's own faults](decisions/a-sites-own-faults.md)
- [Checking machines before a job](decisions/check.md)
- [The benchmark: checking every byte without disturbing the clock](decisions/benchmark.md)
- [Naming the culprit](decisions/blame.md)
- [Saying why a window was missed](decisions/missed-windows.md)
- [The traps of a first hour, and of a first night on call](decisions/traps.md)
- [Layers and names](decisions/layers-and-names.md)
- [Two seams: transfer and commit, and the port](decisions/transfer-commit-and-port.md)
- [A manual that can be read](decisions/manual.md)
- [One outside checker](decisions/one-outside-checker.md)
- [A quicker build, and CI](decisions/quick-build.md)
- [Fewer bytes on slow links](decisions/coding.md)
- [Coding where CPU is short](decisions/coding-short-of-cpu.md)
- [Bundles, and decoding straight into the output](decisions/bundles.md)
- [How idle disks vote](decisions/how-idle-disks-vote.md)
- [The launcher beside the manuals of srun, systemd, signals, wait and flock](decisions/the-launcher-beside-the-manuals.md)

## Measurements

- [A check of inputs, code and disks](measurements/a-check-of-inputs-code-and-disks.md)
- [A check of messages](measurements/a-check-of-messages.md)
- [A check of replay](measurements/a-check-of-replay.md)
- [A check of kept checkpoints](measurements/a-check-of-kept-checkpoints.md)
- [Verdicts on the known issues of checkpoints on disk](measurements/verdicts-on-known-disks.md)
- [A check of short calls](measurements/a-check-of-short-calls.md)
- [Bad weeks](measurements/bad-weeks.md)
- [The baseline](measurements/baseline.md)
- [Careless programs](measurements/careless-programs.md)
- [A check of names across restores, and of inner calls](measurements/a-check-of-names-and-inner-calls.md)
- [Checking the promises](measurements/checking.md)
- [Checks that could not fail](measurements/checks-that-could-not-fail.md)
- [What the fixes since `b901ad5f` cost](measurements/cost-of-the-fixes.md)
- [Figures from the benchmark](measurements/figures-measured.md)
- [The main job at full size](measurements/full-size.md)
- [Where the main job's time goes](measurements/where-the-time-goes.md)
- [Growth, and running for days](measurements/growth.md)
- [Why a survivor's memory grows through many deaths](measurements/memory-through-deaths.md)
- [The target on real processes](measurements/target.md)
- [Upgrades, installs and typed files](measurements/upgrades-and-installs.md)
- [Trying it as a new user](measurements/new-user.md)
- [MITgcm on batches, exchanges and checkpoints](measurements/mitgcm.md)
- [An independent check of names, operations and the bindings](measurements/names-operations-and-bindings.md)
- [Beside Open MPI, on links that the kernel enforces](measurements/peers.md)
- [A verdict for every promise](measurements/promise-verdicts.md)
- [Verdicts on batches, checkpoints, moves and the new wirings](measurements/verdicts-on-the-new-features.md)
- [Verdicts on named runs, standbys, rounds and link threads](measurements/verdicts-on-runs-and-rounds.md)
- [Verdicts on the final code](measurements/verdicts-on-the-final-code.md)
- [Verdicts after 10,000 real faults](measurements/verdicts-after-10000-faults.md)
- [Verdicts after 100,000 schedules](measurements/verdicts-after-100000-schedules.md)
- [What the first five audits found](measurements/audit-findings.md)
- [The tests that changed after `82ee616`](measurements/changed-tests.md)
- [The main job on real machines, one node on each](measurements/real-links.md)
- [What was asked for, and what was measured](measurements/scorecard.md)
- [The main job on links that wear out and heal](measurements/slow-grid.md)
- [The figures that the manual quoted at `82ee616`](measurements/figures-up-to-82ee616.md)
- [The figures that the manual quoted at `9997268f`](measurements/figures-up-to-9997268f.md)
- [The figures of one commit, `934770fa`](measurements/figures-of-934770fa.md)
- [The final code against older versions](measurements/the-final-code-against-older-versions.md)
- [Following the manual once more](measurements/following-the-manual.md)
- [Limits that have no expected failure](measurements/limits-without-a-test.md)
- [The audit's excuses](measurements/the-audits-excuses.md)
- [Verdicts on the core under faults](measurements/verdicts-on-the-core-under-faults.md)
- [The core under random faults](measurements/the-core-under-random-faults.md)
- [Where the documents contradicted each other](measurements/contradictions.md)
- [Every pair of faults in a named run](measurements/every-pair-of-faults.md)
- [A check of `finish()`, lost states and stops](measurements/a-check-of-finish-and-stops.md)
- [A check of MPI programs, second processes and sites](measurements/a-check-of-mpi-programs-and-sites.md)
- [A check of moves home, near partners and saves in pieces](measurements/a-check-of-moves-home-and-pieces.md)
- [A check of digests, bundles and moves](measurements/a-check-of-digests-bundles-and-moves.md)
- [Independent checks before and during 0.5.0](measurements/checks-of-0-5-0.md)
- [Verdicts on the promises, after the rules were rebuilt](measurements/verdicts-on-the-rules.md)
- [Verdicts on the known issues of calls, messages and requests](measurements/verdicts-on-known-messages.md)
- [Verdicts on the known limits of replays and of copies in memory](measurements/verdicts-on-known-copies.md)
- [Verdicts on replay and messages](measurements/verdicts-on-replay-and-messages.md)
- [Verdicts on replayed batches and shared buffers](measurements/verdicts-on-replayed-batches-and-shared-buffers.md)
- [Verdicts on known issues of states, loaded code and launching](measurements/verdicts-on-known-states-and-launching.md)
- [Ten deaths and their repairs on `a3857bd4`](measurements/ten-deaths-and-repairs.md)
- [Replay, coding and an MPI model on many machines](measurements/replay-on-many-machines.md)
- [MPI over the grid and the simulator on threads, timed on `a3857bd4`](measurements/mpi-and-threads-on-an-idle-machine.md)
- [Verdicts on the known issues of identity, output and security](measurements/verdicts-on-known-limits.md)
- [Verdicts on the known issues of `--mpi`](measurements/verdicts-on-known-mpi.md)
- [Verdicts on the known issues of MPI models' restart files](measurements/verdicts-on-known-restarts.md)
- [MITgcm's and ROMS's own cases through a death and a stop](measurements/models-through-a-death-and-a-stop.md)
