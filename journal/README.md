# The journal

The project's history. Each entry is true of the commit that it was written for, and [the manual](../README.md) describes today's product.
Every entry has a line here.

| folder | an entry holds |
| --- | --- |
| [decisions](#decisions) | A design problem, every option that was tried with its numbers, and the wrong guesses. |
| [measurements](#measurements) | Runs, campaigns and independent checks, with their commits and machines. |
| [bugs](#bugs) | How a bug showed, its cause, its fix, its test and what the fix cost. |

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

### Agreement and links

- [Commit and agreement](decisions/commit-and-agreement.md)
- [One table says which node holds each rank](decisions/table-of-ranks.md)
- [Spares take over the ranks of dead nodes](decisions/spares.md)
- [Checkpoints in memory](decisions/checkpoints.md)
- [What a late death costs](decisions/cost-of-a-late-death.md)
- [Planning on the ranks' homes](decisions/planning-on-homes.md)
- [Going home, retiring, and slow ranks](decisions/retiring.md)
- [When a whole row is lost](decisions/lost-rows.md)
- [Checkpoints on disk](decisions/checkpoints-on-disk.md)
- [Named runs and their attempts](decisions/named-runs.md)
- [Disks belong to machines](decisions/disks-belong-to-machines.md)
- [Going on after a link fails](decisions/going-on.md)
- [Waiting without a majority](decisions/isolation.md)
- [Telling a bad link from a slow node](decisions/judging-links.md)
- [A link is up once a full-size packet has crossed it](decisions/full-size-packets.md)
- [Measuring what a link carries](decisions/measuring-links.md)
- [Striking links, and checking that collectives go on](decisions/striking-links.md)
- [A communicator that fails again and again](decisions/repeated-failures.md)
- [A name is a path, and means the latest split](decisions/names-are-paths.md)

### Transport and the emulator

- [Short calls on real links](decisions/short-path.md)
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
- [Calls in place](decisions/in-place-calls.md)
- [A refused call takes its number](decisions/refused-calls.md)
- [A failure that nobody looks at](decisions/unchecked-failures.md)
- [Stalls in a rank's own process](decisions/stalls-in-the-rank.md)

### The MPI drop-in

- [The MPI drop-in](decisions/mpi-drop-in.md)
- [Which calls the MPI drop-in takes](decisions/taking-calls.md)
- [Starting the drop-in's nodes late](decisions/starting-nodes-late.md)

### The launcher and the tools

- [Standby machines](decisions/standby-machines.md)
- [Starting a job on many machines](decisions/placement.md)
- [A process founds a run or names one](decisions/runs-never-mix.md)
- [Jobs that can never go on](decisions/stranded-jobs.md)
- [Names that move, IPv6 and signals](decisions/sites.md)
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
- [How idle disks vote](decisions/how-idle-disks-vote.md)
- [The launcher beside the manuals of srun, systemd, signals, wait and flock](decisions/the-launcher-beside-the-manuals.md)

## Measurements

- [Bad weeks](measurements/bad-weeks.md)
- [The baseline](measurements/baseline.md)
- [Careless programs](measurements/careless-programs.md)
- [Checking the promises](measurements/checking.md)
- [Checks that could not fail](measurements/checks-that-could-not-fail.md)
- [What the fixes since `b901ad5f` cost](measurements/cost-of-the-fixes.md)
- [Figures from the benchmark](measurements/figures-measured.md)
- [The main job at full size](measurements/full-size.md)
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
- [Following the manual once more](measurements/following-the-manual.md)
- [Limits that have no expected failure](measurements/limits-without-a-test.md)
- [The audit's excuses](measurements/the-audits-excuses.md)
- [Verdicts on the core under faults](measurements/verdicts-on-the-core-under-faults.md)
- [The core under random faults](measurements/the-core-under-random-faults.md)
- [Where the documents contradicted each other](measurements/contradictions.md)
- [Every pair of faults in a named run](measurements/every-pair-of-faults.md)

## Bugs

One that is marked **open** is so in whole or in part, and is among the [known issues](../docs/known-issues.md).

- [Failures that nothing explains](bugs/unsettled.md)
- [Finished ranks are replaced, and the job runs again](bugs/finished-ranks-are-replaced.md)
- [A save that cannot stop fails, though it stands](bugs/a-save-that-cannot-stop.md)
- [Ranks stayed on a spare though their home was up](bugs/ranks-that-stayed-away.md)
- [Only one node moved in each save](bugs/one-mover-a-save.md)

### Plans

- [With emulation off, `bandwidth` held some sums back](bugs/bandwidth-limits-real-links.md)
- [Large custom elements got packets of no bytes](bugs/packets-of-no-bytes.md)
- [The same command gave other bits on another number of machines](bugs/bits-differ-with-the-machines.md)
- [Members whose plans differed waited for ever, if they noticed at all](bugs/differing-plans-wait-for-ever.md)
- [A reduction of large custom elements hung, or took too much memory](bugs/large-elements-hang.md)
- [Planning had no bound](bugs/planning-has-no-bound.md)
- [Planning silenced a node, and the job stalled by itself](bugs/planning-silences-a-node.md)
- [A late rank's node held a window for each communicator](bugs/late-rank-buffers-a-window-per-communicator.md)
- [A node waited for the lock of its planner's memory](bugs/node-waits-for-its-planners-lock.md)
- [Hundreds of planners on one core kept a node from its turn](bugs/planners-crowd-out-nodes.md)
- [A port that had healed stayed slow in the map](bugs/healed-port-stays-slow.md)
- [Links that slowed down together took a map for every few](bugs/slow-links-take-many-maps.md)
- [A halo on a thin torus left its wrap-around sides unwritten](bugs/thin-torus-halo-leaves-sides-unwritten.md)
- [With no latency and two slow links, planning used up all memory](bugs/zero-latency-planner-loops.md)
- [A call ran the plan of other counts](bugs/a-call-runs-the-plan-of-other-counts.md)

### Agreement and links

- [A dead job's map outlived all its processes](bugs/a-dead-jobs-map-outlives-it.md)
- [Two processes of one node answered one survey, and healthy nodes crashed](bugs/a-node-answers-a-survey-twice.md)
- [A second process of a node put a link out of step, and the job stalled](bugs/second-process-puts-a-link-out-of-step.md)
- [Two processes of one node fight for its links](bugs/two-processes-fight-for-links.md)
- [A node whose only way round a cut is through one that is coming back is evicted](bugs/a-node-behind-one-that-is-coming-back-is-evicted.md)
- [A recovery of over 16 MiB never ended](bugs/a-large-recovery-never-ends.md)
- [A late rank went unnamed](bugs/a-late-rank-goes-unnamed.md) **open**
- [A call that stood behind an earlier one succeeded long after its deadline](bugs/deadline-behind-an-earlier-call.md)
- [A long suspicion timeout had a node refused](bugs/a-long-suspicion-timeout-refuses-a-node.md)
- [A node missed the end of the job, and waited ten minutes](bugs/a-node-misses-the-end-of-the-job.md)
- [A node whose links flapped was evicted](bugs/a-node-whose-links-flap-is-evicted.md)
- [Heartbeats filled an emulated link that crawled and was the only way](bugs/heartbeats-fill-a-crawling-link.md)
- [An emulated link that crawled held up the recovery that was to go round it](bugs/crawling-link-holds-up-a-recovery.md)
- [A node that died while it was being admitted counted as silent](bugs/death-in-admission-counts-as-silence.md)
- [A node that an exception had left half changed ran on](bugs/half-changed-node-ran-on.md)
- [A job stopped when exactly half of its nodes restarted](bugs/half-the-nodes-restart.md) **open**
- [A machine with exactly half of the nodes cannot come back after a power cut](bugs/half-refused-after-a-power-cut.md)
- [A launcher that had once refused a machine never again waited for half of the nodes](bugs/launcher-remembers-a-refused-half.md)
- [A node behind a very slow port was evicted](bugs/node-behind-a-slow-port-is-evicted.md) **open**
- [Faults that recurred froze the job](bugs/recurring-faults-freeze-the-job.md) **open**
- [A link that damages packets was taken for one that flaps](bugs/lossy-link-is-taken-for-flapping.md)
- [A lossy link that also flapped stayed in the map](bugs/a-lossy-link-that-flaps-stays-in-the-map.md)
- [A node that was back in reach was isolated by a long recovery](bugs/a-node-back-in-reach-is-isolated.md)
- [An only link that loses its long packets was given up late or never](bugs/an-only-link-that-loses-long-packets.md)
- [Two links that damage long packets took turns, and pauses put a verdict off](bugs/links-that-damage-data-take-turns.md)
- [A node that keeps pausing notices silence late](bugs/a-pausing-node-notices-silence-late.md)
- [A node kept giving up its last link, and so froze the rest](bugs/a-node-keeps-giving-up-its-last-link.md)
- [A death behind a flapping link was noticed late](bugs/a-death-behind-a-flapping-link-is-noticed-late.md)
- [A healthy node behind one that kept failing was evicted](bugs/a-node-behind-one-that-keeps-failing-is-evicted.md) **open**
- [A slow port got a healthy port or link blamed](bugs/slow-port-gets-healthy-ones-blamed.md) **open**
- [A healthy member was evicted for failures that it had recovered from](bugs/a-member-is-evicted-for-old-failures.md)
- [Padding filled leaders' memory, and held up every call](bugs/padding-fills-memory.md)
- [A real link that crawled went unnoticed](bugs/real-link-that-crawls-goes-unnoticed.md)
- [A machine that kept rebooting got its links called lossy](bugs/reboots-make-a-link-lossy.md)
- [Stale news of an earlier process evicted a paused node](bugs/stale-news-evicts-a-paused-node.md)
- [A node that was starved of CPU was evicted](bugs/starved-node-is-evicted.md)
- [A mount point still becomes a voter](bugs/a-mount-point-still-becomes-a-voter.md)
- [Cached listings hid a newer job from an older one](bugs/cached-listings-hide-a-newer-job.md)
- [Clang left a result's padding as it was](bugs/clang-leaves-a-results-padding.md)
- [A side stream that dies in silence hangs a long call](bugs/dead-side-stream-hangs-a-long-call.md)
- [A death after the last call failed the job, with a spare free](bugs/death-after-the-last-call-fails-the-job.md) **open**
- [Frames that a relay drops hang a long call](bugs/dropped-frames-hang-a-long-call.md)
- [With two requests open, one death evicted healthy nodes](bugs/dropping-a-doomed-request-evicts.md)
- [A kill before the first map counts as the program's failure](bugs/early-kill-counts-as-a-failure.md)
- [A network that healed evicted healthy nodes](bugs/healed-network-evicts-healthy-nodes.md)
- [A death or a save raises SIGFPE under the trap `inexact`](bugs/inexact-trap-kills-survivors.md)
- [A job deletes a user's files whose names are like stamps](bugs/job-deletes-files-with-names-like-stamps.md)
- [Many failures at once silence a node](bugs/many-failures-silence-a-node.md)
- [An exchange of millions of messages evicts its node](bugs/many-messages-evict-their-node.md)
- [A failure that a batch's body overlooks counts as told](bugs/overlooked-failure-counts-as-told.md)
- [The padding of a result differs between ranks](bugs/padding-of-a-result-differs-between-ranks.md)
- [Partners ignore a lost idle row](bugs/partners-ignore-a-lost-idle-row.md)
- [A pause in an all-to-all fills a relay's memory](bugs/pause-in-an-all-to-all-fills-a-relay.md)
- [`rank-timeout` misjudged who waits](bugs/rank-timeout-misjudges-who-waits.md)
- [Restarted neighbours waited for nobody](bugs/restarted-neighbours-wait-for-nobody.md)
- [Nodes that stall together retired together, with too few spares](bugs/stalling-nodes-retire-together.md)
- [Going back hides a death where the call stack is the first restore's](bugs/two-places-pass-for-one.md) **open**
- [With `exit-hook` off, an exit spoils another rank's sum](bugs/unhooked-exit-spoils-a-sum.md) **open**
- [A run that finished on a full disk gave 0, and later ran again](bugs/unrecorded-end-passes-for-a-success.md)
- [A wrong MTU evicts a node after 3 s](bugs/wrong-mtu-evicts-too-soon.md)
- [A busy relay drops data, with no fault](bugs/a-busy-relay-drops-data.md) **open**
- [A stop at a checkpoint tells another thread that it is evicted](bugs/stop-evicts-another-threads-call.md)
- [A relay beside cuts drops a named pattern's data](bugs/a-relay-beside-cuts-drops-data.md)
- [A node was evicted behind an only link that lost three packets in ten](bugs/a-lossy-only-link-evicts-its-node.md)
- [A job begins afresh in silence if its nodes die in turn (fixed)](bugs/deaths-in-turn-begin-a-job-afresh.md)

### Communicators

- [A communicator whose members all restart vanishes](bugs/communicator-forgotten.md)
- [`reopen()` gave the older of two namesakes, if the later was split while all its members were away](bugs/reopen-misorders-a-split-made-while-away.md)
- [`reopen()` found nothing once the parent was destroyed](bugs/reopen-after-closed-parent.md)
- [`reopen()` gave the older of two subgroups of one name](bugs/reopen-gave-older-subgroup.md)
- [`reopen()` gave a namesake that all its members had destroyed](bugs/reopen-gives-a-destroyed-namesake.md)
- [`reopen()` passed over what a failing rank had unwound](bugs/reopen-passes-over-what-was-unwound.md)
- [A rank that failed with a call open closed its communicators for good](bugs/reopen-unwinding-with-a-call-open-closes-for-good.md)
- [A handler's `return` made an orphan of what its exception had unwound](bugs/handlers-return-makes-an-orphan.md)
- [The marks of a failed rank misled `reopen()` for ever](bugs/reopen-marks-outlive-the-failed-rank.md)
- [A rank that came back had two different failures of its old subgroup](bugs/subgroup-failure-not-repeated-after-a-return.md)
- [Communicators that only lost ranks held piled up](bugs/lost-ranks-communicators-pile-up.md) **open**
- [A subgroup that was opened again gave its children the ids of the old one's](bugs/subgroup-child-id-reused.md)
- [One of two threads that opened the same subgroup hung](bugs/subgroup-from-two-threads.md)
- [`subgroup()` hung on other arguments or a leaver](bugs/subgroup-hung.md) **open**
- [A rank that had left failed a split communicator's calls for ever](bugs/leaver-fails-a-child-for-ever.md)
- [Two ranks that waited for each other in `subgroup()` hung if the members between them did not call](bugs/subgroup-circle-goes-unseen.md)
- [No subgroup opened with a node that had once restarted](bugs/subgroup-never-opened-after-a-restart.md)
- [Members of a subgroup had different failures](bugs/subgroup-outcomes-differed.md)
- [A rank that came back had another failure of a subgroup than the rest](bugs/subgroup-outcome-differs-after-a-return.md)
- [A node that was left out while it waited for a subgroup then spun](bugs/node-spins-after-a-wait-for-a-subgroup.md)
- [An abandoned batch hid a death, and later sums lacked a rank](bugs/abandoned-batch-hides-a-death.md)
- [A batch keeps an old pattern's name](bugs/batch-keeps-an-old-patterns-name.md)
- [An exit before a batch's first call gave `mismatch`](bugs/exit-before-a-batchs-first-call.md)
- ["Reopen, or else split" loses the job at its first death](bugs/reopen-or-split-loses-the-job.md)
- [A row's sum inside a failed batch hangs the job](bugs/row-sum-in-a-failed-batch-hangs.md)
- [A split stands though some have given it up](bugs/a-split-stands-though-some-have-given-it-up.md)
- [`abandon()` waits on a communicator of a later era](bugs/abandon-waits-on-a-communicator-of-a-later-era.md)
- [Ranks that leave let their splits lapse](bugs/leavers-let-their-splits-lapse.md)
- [Requests in a redone batch wait for each other](bugs/requests-in-a-redone-batch-wait-for-each-other.md)
- [A skipped call matches one outside the batch](bugs/skipped-call-matches-one-outside-the-batch.md) **open**
- [A newcomer joins a batch behind its row](bugs/newcomer-joins-a-batch-behind-its-row.md)
- [A skipped call matches one in another communicator's batch](bugs/skipped-call-matches-one-in-another-batch.md)
- [A dropped batch keeps the number of a skipped call](bugs/dropped-batch-keeps-a-skipped-number.md)
- [Inner calls keep the number of a batch that moves back](bugs/batch-that-moves-back-keeps-its-number.md)

### Checkpoints and named runs

- [A copy stood in for its original, and a backup took the run back](bugs/a-copy-stands-in-for-its-original.md)
- [A stale copy or a backup voted as its disk, and the run went back](bugs/a-copy-votes-as-its-disk.md) **open**
- [A death during a write or a record left a checkpoint behind](bugs/a-death-leaves-a-third-checkpoint.md)
- [A flush confirmed a checkpoint that a replaced disk lacked](bugs/a-flush-passes-over-a-new-disk.md)
- [`gridcast run` began at step 0 while its checkpoint was on machines of spares](bugs/a-job-begins-afresh-beside-its-checkpoint.md)
- [On a mesh, one lost row took the checkpoint](bugs/a-lost-row-cuts-off-its-copies.md)
- [A moved run could not lose a machine before its first restore](bugs/a-moved-run-cannot-lose-a-machine.md)
- [A move cost the job its majority](bugs/a-mover-gives-up-its-vote.md)
- [A purge of old files ended a run that saved all the time](bugs/a-purge-of-old-files-ends-a-run.md)
- [After a refused restore, a save replaced the confirmed checkpoint](bugs/a-save-replaces-a-checkpoint-that-was-never-restored.md)
- [A backup of a spare's folder voted as its disk, and the run went back](bugs/a-spares-backup-votes-as-its-disk.md)
- [One unreadable folder refused a restore that the copies could serve](bugs/an-unreadable-folder-refuses-a-restore.md)
- [Attempts begin that cannot restore](bugs/attempts-begin-that-cannot-restore.md)
- [With `checkpoints` given only to `join()`, a death hung the job](bugs/checkpoints-given-to-join-hang-after-a-death.md)
- [Folders that were copied, copied back or once unmounted lost their majority](bugs/copied-or-unmounted-folders-lose-their-majority.md)
- [Copies shared one name where no birth times are told](bugs/copies-without-birth-times-share-a-name.md)
- [Standbys that are cut off take the run from its hosts](bugs/cut-off-standbys-take-the-run.md)
- [A deadline defeats a stop at a checkpoint](bugs/deadline-defeats-a-stop-at-a-checkpoint.md)
- [A restore that goes back hides a death](bugs/going-back-hides-a-death.md)
- [A hung folder stalled a named run if the kernel counted no writes there](bugs/hung-folder-stalls-a-named-run.md)
- [The disks of machines without ranks are not read](bugs/idle-machines-disks-are-not-read.md)
- [The disks of machines without ranks did not vote](bugs/idle-machines-disks-do-not-vote.md)
- [Disks that are mounted late lose their checkpoint](bugs/late-mounts-lose-their-checkpoint.md)
- [A late wait for a save loses the job](bugs/late-wait-for-a-save-loses-the-job.md)
- [A standby kept `--lost-disks` for good](bugs/lost-disks-stays-on-a-standby.md)
- [Machines join a dead attempt, and that counts as the program's failure](bugs/machines-join-a-dead-attempt.md)
- [Folders that were merged into one lacked a majority](bugs/merged-folders-lack-a-majority.md)
- [A named run whose program chooses memory begins afresh](bugs/named-run-in-memory-begins-afresh.md)
- [An earlier run's record made a new run "finish" with no step made](bugs/new-run-passes-for-finished.md)
- [A host that missed an upgrade held up the rest](bugs/older-host-holds-up-a-run.md)
- [One broken machine spoilt every attempt](bugs/one-broken-machine-spoils-every-attempt.md)
- [One lost disk of two strands a run](bugs/one-lost-disk-of-two-strands-a-run.md) **open**
- [One machine with an earlier run's folder made the others exit with 2](bugs/one-old-disk-outvotes-the-run.md)
- [Passing trouble made `resume` exit with 2](bugs/passing-trouble-ends-a-named-run.md)
- [A request to save goes by the last checkpoint's types and shapes](bugs/request-to-save-goes-by-the-last-form.md)
- [A job that had lost half of its nodes began afresh, and exited with 0](bugs/restarted-job-begins-afresh.md)
- [A restore hangs behind a restarted node](bugs/restore-hangs-behind-a-restarted-node.md)
- [`restore()` spins past its deadline while spares are short](bugs/restore-spins-while-spares-are-short.md)
- [A restore swapped a record's fields, and took 2x3 for 3x2](bugs/restore-swaps-fields-and-shapes.md)
- [A run that is created on a small machine of spares never runs](bugs/run-created-on-a-machine-of-spares.md)
- [A run is lost with the disk on which it was created](bugs/run-is-lost-with-its-first-disk.md)
- [A save confirmed a state that another thread's exception had destroyed](bugs/save-confirms-a-destroyed-state.md)
- [A save confirms parts that have gone](bugs/save-confirms-parts-that-have-gone.md)
- [A save that moves ranks has two outcomes](bugs/save-that-moves-ranks-has-two-outcomes.md)
- [Two `resume`s on one machine kept taking the run from each other](bugs/second-resume-through-a-link.md)
- [An old folder on a machine of spares ends the job at its first takeover](bugs/spares-old-folder-ends-the-job.md)
- [`start_save()` was refused for a state that Python had saved](bugs/start-save-refused-after-another-language.md)
- [States pile up on a machine's only rank](bugs/states-pile-up-on-one-rank.md)
- [An unseen failure hides a death from a restore that goes back](bugs/unseen-failure-hides-a-death-from-a-restore.md)
- [Voters that hold no parts strand a run](bugs/absent-idle-voters-strand-a-run.md)
- [Idle disks get no record if one machine has all ranks](bugs/claimed-idle-disks-get-no-record.md)
- [Disks weaken the copies in memory](bugs/disks-weaken-the-copies-in-memory.md)
- [A copy of hard links shares its original's table of attempts](bugs/hard-linked-copy-shares-the-attempts.md)
- [A huge file gave only `std::bad_alloc`](bugs/huge-file-is-not-named.md)
- [An idle disk says for ever that the run has no checkpoint](bugs/idle-disk-says-there-is-no-checkpoint.md)
- [Disks that are replaced under a live attempt never get the run's record](bugs/replaced-disks-lack-the-runs-record.md)
- [A save after going back hides a death](bugs/save-after-going-back-hides-a-death.md)
- [A backup of the senior of two disks takes a run back](bugs/senior-disks-backup-takes-a-run-back.md)
- [A standby was refused only when it was needed](bugs/standby-is-refused-only-when-needed.md)
- [A stop between two attempts parted the hosts of a run with standbys](bugs/stop-between-attempts-parts-hosts-from-standbys.md)
- [A folder that is briefly away ends `resume`](bugs/a-folder-that-is-briefly-away-ends-resume.md)
- [A later restore cannot read an idle disk](bugs/a-later-restore-cannot-read-an-idle-disk.md)
- [A snapshot of one of two disks takes a run back](bugs/a-snapshot-of-one-of-two-disks-takes-a-run-back.md)
- [A finish on one disk of three is believed](bugs/finish-on-one-disk-is-believed.md)
- [A spare machine's folder, merged into an earlier release's, hides that disk](bugs/merged-spares-folder-hides-an-old-voter.md)
- [After a restore, reopen() gives the split of a later step](bugs/reopen-gives-a-split-of-a-later-step.md)
- [A restore takes a skipped call's number](bugs/restore-takes-a-skipped-calls-number.md)
- [A skipped call's refusal hides a needed restore](bugs/skipped-calls-refusal-hides-a-needed-restore.md)
- [Slurm's warning undoes a stop at a checkpoint](bugs/slurms-warning-undoes-a-stop.md)
- [Copies of an old shared folder keep one name](bugs/copies-of-an-old-shared-folder-keep-one-name.md)
- [Some splits of a later step outlast a restore](bugs/some-later-splits-outlast-a-restore.md)
- [Standbys end a run whose folder is away](bugs/standbys-end-a-run-whose-folder-is-away.md)
- [A script that its wrapper copies is refused after `exec`](bugs/copied-script-is-refused-after-exec.md)
- [A later split outlasts a restore if its whole parent has died](bugs/later-split-of-a-parent-that-died-whole.md)
- [A fresh snapshot passes a launcher's look](bugs/a-fresh-snapshot-passes-a-launchers-look.md)
- [A folder that comes back during a fresh run can be written to](bugs/a-folder-that-comes-back-is-written-to.md)
- [An idle machine's new disk has a record but no vote](bugs/a-new-disk-has-a-record-but-no-vote.md)

### A rank's process

- [Another thread's call zeroed buffers that exit() may have freed](bugs/call-during-leaving-zeroes-freed-buffers.md)
- [A caught bad_alloc on a local rank gave a wrong sum, or a hang](bugs/caught-bad-alloc-loses-a-message.md)
- [A caught bad_alloc skipped a call's number](bugs/caught-bad-alloc-skips-a-call.md)
- [A closed standard output or error hung the job](bugs/closed-standard-stream-hangs-the-job.md)
- [An operation for another element type gave a partial sum](bugs/operation-for-another-type.md)
- [`std::cout` was never flushed at exit](bugs/cout-not-flushed.md)
- [At the limit on threads, one death aborted every survivor](bugs/death-aborts-survivors-at-the-thread-limit.md)
- [A later call gave `evicted` while an earlier one was still open](bugs/eviction-overtakes-an-earlier-call.md)
- [An exception destroyed the buffer of another thread's call](bugs/exception-destroys-a-buffer.md) **open**
- [An exception destroyed a table that an open operation used](bugs/exception-destroys-a-table.md)
- [A throw by a library with its own libstdc++ went unheard](bugs/librarys-throw-goes-unheard.md)
- [Half-filled scratch space passed for padding, and let a destroyed table through](bugs/scratch-space-passed-for-padding.md)
- [An operation that logged or allocated cost its node its place after an exception](bugs/logging-operation-was-evicted.md)
- [A stack trace counts as a throw in a program that carries the unwinder](bugs/stack-trace-counts-as-a-throw.md)
- [A snapshot that could not prepare itself cost a correct node its place](bugs/snapshot-allocates-too-late.md)
- [A `fork()` beside a throw stalled it for a minute, and cost the node its place](bugs/fork-beside-a-throw.md)
- [An exit during `rejoin()` hung the whole job](bugs/exit-during-rejoin.md)
- [On AArch64, `exit()` wrote over 16 bytes of `main`'s arrays](bugs/exit-on-aarch64-overwrote-main.md)
- [A rank's exit status was heard too late](bugs/exit-status-heard-late.md) **open**
- [A join() that ran out of memory could hang the whole job](bugs/failed-join-hangs-the-job.md)
- [A full standard error got a healthy node evicted](bugs/full-standard-error-evicts-a-node.md)
- [The program's locale changed how a rank joined and ended](bugs/global-locale.md)
- [join() raised SIGFPE with floating-point traps on](bugs/join-raises-sigfpe.md)
- [A dying rank's last warning held up the whole job](bugs/last-warning-holds-up-the-job.md)
- [A late rank's node kept each failure that it had missed](bugs/late-ranks-failures-pile-up.md) **open**
- [A leader read and wrote memory that its local rank had protected](bugs/leader-ignores-protected-memory.md)
- [A leader that waited for a local rank took no signal](bugs/leader-takes-no-signal-in-join.md)
- [A leader used whatever was behind a dead local rank's process id](bugs/leader-uses-a-dead-ranks-process-id.md)
- [A long handler gave a wrong sum, and `exit()` in one lost its exit handlers](bugs/long-handler-gave-a-wrong-sum.md)
- [Different `noexcept` functions counted as one operation](bugs/noexcept-functions-matched.md)
- [One custom operation could run twice at once on a rank](bugs/operation-runs-twice-at-once.md)
- [An overtaken operation cost a correct program its node](bugs/overtaken-operation-costs-a-node.md)
- [Two operations that shared scratch space gave a wrong sum](bugs/operations-share-scratch-space.md) **open**
- [A punctual leader was blamed for a deadline](bugs/punctual-leader-blamed.md)
- [A punctual local rank was blamed when its leader was paused](bugs/punctual-local-rank-blamed.md)
- [A child of _Fork hid a rank's death, and the job hung](bugs/raw-child-hides-a-death.md) **open**
- [A node went silent behind a local rank's memory](bugs/node-waits-for-a-local-ranks-memory.md) **open**
- [A second join() failed on nodes of several ranks](bugs/second-join-fails.md)
- [A long signal handler got its node evicted](bugs/signal-handler-silences-node.md) **open**
- [A slow custom operation held up calls that did not need it](bugs/slow-operation-holds-up-other-calls.md)
- [An operation with many slow uses kept borrowed links](bugs/slow-operation-keeps-borrowed-links.md)
- [Small requests pinned large buffers](bugs/small-requests-pin-large-buffers.md)
- [A stopped leader hung its local ranks for ever](bugs/stopped-leader-hangs-local-ranks.md) **open**
- [Abandoning a local rank's split killed its node](bugs/abandoned-split-kills-its-node.md)
- [A stopped local rank's many requests stopped with it](bugs/stopped-rank-holds-up-its-many-requests.md) **open**
- [A signal handler that threw hung its rank](bugs/throwing-signal-handler-hangs-a-rank.md)
- [A program with megabytes of thread-local data crashed in `join()`](bugs/large-thread-locals-crash-join.md)
- [For a while, a program that was built with earlier headers got wrong sums](bugs/old-program-takes-no-turns.md)
- [A custom operation lost bytes of padded structs](bugs/custom-operation-loses-bytes-of-padded-structs.md)
- [A disk's thread passes for the program's](bugs/disk-thread-passes-for-the-programs.md)
- [A forked child loses one of the program's eventfds](bugs/forked-child-loses-an-eventfd.md)
- [Two operations of one name passed for one](bugs/namesake-operations-pass-for-one.md)
- [One operation in two libraries gives a mismatch](bugs/one-operation-in-two-libraries-mismatches.md)
- [Open calls abort their rank under the documented `ulimit -f`](bugs/open-calls-outgrow-the-file-limit.md)
- [Custom operations whose tables differ pass for one](bugs/operations-with-other-tables-pass-for-one.md) **open**
- [A program's name hides its threads](bugs/programs-name-hides-its-threads.md)
- [A rank that ends by pthread_exit() stays for ever](bugs/pthread-exit-never-ends-a-rank.md)
- [A death before a move aborts rank 0](bugs/death-before-a-move-aborts-rank-0.md)
- [Ranks that leave wait for no restart](bugs/leavers-wait-for-no-restart.md)
- [Rank 0 stays away from its only whole file](bugs/rank-0-stays-away-from-its-only-whole-file.md)
- [A skipped call blames a hidden barrier](bugs/skipped-call-blames-a-hidden-barrier.md)
- [A death is told again after the ranks have started over](bugs/death-is-told-again-after-starting-over.md)
- [A rank with a protected buffer dies with no message](bugs/protected-buffer-gets-no-message.md)
- [`retire --wait` takes an attempt's end for success](bugs/retire-takes-an-attempts-end-for-success.md)
- [With two discarded parts, one death loses the job](bugs/two-discarded-parts-lose-the-job.md)
- [A finish goes to a bare mount point](bugs/finish-goes-to-a-bare-mount-point.md)
- [The library's barrier swallows a death](bugs/hidden-barrier-swallows-a-death.md)
- [A table that can be iterated is compared only in part](bugs/iterable-table-is-compared-in-part.md)
- [A reload keeps every newcomer out](bugs/reload-keeps-every-newcomer-out.md)
- [A punctual rank is blamed in place of a late one (open)](bugs/a-punctual-rank-is-blamed-for-a-late-one.md)
- [A rank is killed for loading what the others are about to reload](bugs/first-load-beside-reloads-is-killed.md)

### C, Fortran and Python

- [A C enum of 255 was undefined behaviour before it was checked](bugs/c-enum-out-of-range.md)
- [A Fortran allocatable component travelled as its address](bugs/fortran-component-travels-as-an-address.md)
- [A copied Fortran request reported another call's success](bugs/fortran-copied-request.md) **open**
- [A Fortran call on a copy of an open request's output is not refused](bugs/fortran-copy-of-an-open-output.md) **open**
- [A freed Fortran communicator's copy stayed closed when it was given a live handle](bugs/fortran-copy-with-a-live-handle.md)
- [Fortran refused empty sections, and took some assumed-size arrays for empty or short](bugs/fortran-empty-and-assumed-size-arrays.md)
- [Through a module of the program's own, Fortran's generic calls picked other forms](bugs/fortran-forms-reversed-through-a-module.md)
- [Fortran's `start` refuses a scalar of a derived type](bugs/fortran-start-refuses-derived-scalars.md)
- [Fortran's `gridcast_buffer` moved the program's allocatable array](bugs/fortran-start-moves-an-allocatable-array.md)
- [A failure zeroed the input of a Fortran call in place on `cells%depth`](bugs/fortran-in-place-part-zeroed-by-a-failure.md) **open**
- [After one failure of a long call, a Fortran root was late for every retry](bugs/fortran-failure-makes-the-root-late.md)
- [Optimized Fortran read a request's output before the wait](bugs/fortran-request-output-stale.md)
- [Fortran refused an empty part or expression](bugs/fortran-empty-part-is-refused.md) **open**
- [A Fortran parameterized type travelled as an address](bugs/fortran-parameterized-type.md)
- [Fortran refused an array that `reshape` had allocated](bugs/fortran-reshaped-array-is-refused.md) **open**
- [Fortran refused a polymorphic array even inside `select type`](bugs/fortran-select-type-array-is-refused.md)
- [A Fortran broadcast through a pointer to a part moved whole elements](bugs/fortran-pointer-to-a-part.md) **open**
- [A Fortran call on `state%waves%re` moved both parts](bugs/fortran-complex-part-of-a-component.md)
- [Fortran strings moved the wrong bytes](bugs/fortran-strings-move-the-wrong-bytes.md) **open**
- [Different operations counted as one if their code was made at run time](bugs/run-time-code-counts-as-one.md) **open**
- [In Python, a caught exception is a leave unless the communicator is in a `with`](bugs/python-caught-exception-is-a-leave.md) **open**
- [Python refused two requests on different fields of one array](bugs/python-disjoint-fields-refused.md)
- [Python's broadcast of a `timedelta64` lost its unit](bugs/python-duration-loses-its-unit.md)
- [Python compared most dtypes only by their size](bugs/python-dtypes-compared-by-size.md)
- [An exception in Python could skip a call's number, or become a refusal](bugs/python-exception-skips-a-number.md)
- [Python's restore read an array in another order or type, as a success](bugs/python-restore-misreads-an-array.md)
- [Python's integers wrapped in a sum](bugs/python-integers-wrap.md)
- [Ctrl-C did nothing in Python's join() and rejoin()](bugs/python-join-ignores-ctrl-c.md)
- [Python refused long integers, or took them for a mismatch](bugs/python-long-integers.md) **open**
- [Python overwrote fields that it was not given](bugs/python-overwrites-fields.md)
- [Python refused `b""` for a buffer that only the root uses](bugs/python-refuses-empty-bytes.md)
- [Under NumPy 2, calls succeeded and moved nothing](bugs/python-numpy-2-moves-nothing.md)
- [Python refused two valid calls](bugs/python-refuses-valid-calls.md)
- [A Fortran batch computed on with a sum that had failed](bugs/fortran-batch-computes-with-a-failed-sum.md)
- [A Fortran rank with no cells has its call refused](bugs/fortran-rank-without-cells-is-refused.md)
- [A refused restore skips nothing of a Fortran batch](bugs/fortran-refused-restore-skips-nothing.md)
- [Skipping the rest of a Fortran batch leaks its allocations](bugs/fortran-skip-leaks-allocations.md)
- [Skipping the rest of a Fortran batch leaves a lock held](bugs/fortran-skip-leaves-a-lock-held.md)
- [Fortran's skip stopped survivors, left a batch open, or gave two outcomes](bugs/fortran-skip-stops-or-strands-survivors.md)
- [A Fortran skip for a row's failure strands the columns](bugs/fortran-skip-strands-a-column.md)
- [A wait on another thread ends a Fortran batch's skipping](bugs/fortran-wait-on-another-thread-ends-skipping.md)
- [Python is refused a Fortran array of one layer](bugs/one-layer-of-fortran-is-refused-in-python.md)
- [Python code that is not compared](bugs/python-code-that-is-not-compared.md) **open**
- [In Python, Ctrl-C at a batch's end put a rank out of step](bugs/python-ctrl-c-at-a-batchs-end.md)
- [Python mishandled Ctrl-C late in `join()`, and in `save(wait=False)`](bugs/python-ctrl-c-in-join-and-start-save.md)
- [A wrong argument to Python's restore evicts the node](bugs/python-wrong-checkpoint-argument-evicts.md)
- [A stop at a checkpoint leaves a Python thread waiting](bugs/stop-leaves-a-python-thread-waiting.md)
- [A stop at a checkpoint lost all that Python had buffered](bugs/stop-loses-pythons-output.md)
- [A spare forgets how Python reads lines](bugs/spare-forgets-how-python-reads-lines.md)
- [A stop at a checkpoint raises SystemError in Python's `finally`](bugs/stop-breaks-pythons-tuples.md)
- [A row's sum after Fortran's begin_batch() stops the survivors](bugs/fortran-row-sum-in-a-begun-batch-stops-survivors.md)
- [A module that was loaded after `join()` was not compared](bugs/late-module-is-not-compared.md)
- [A module that is loaded by its path is not compared](bugs/module-loaded-by-path-is-not-compared.md)
- [A newcomer's edited module kills the survivors](bugs/newcomers-edit-kills-the-survivors.md)
- [A reloaded module is not compared](bugs/reloaded-module-is-not-compared.md)
- [A stop meets a Python model on an executor's thread](bugs/a-stop-meets-an-executor.md)

### The MPI drop-in

- [Asking for the program's break shrank its heap under MPICH](bugs/asking-for-the-break-shrank-the-heap.md)
- [Any connection woke a rank on standby](bugs/anyone-wakes-a-rank-on-standby.md)
- [A fatal error under Open MPI sometimes gave no reason](bugs/fatal-mpi-error-lost-its-message.md)
- [`MPI_Cart_map` gave another rank than `MPI_Cart_create`](bugs/mpi-cart-map-disagrees.md)
- [A duplicate inside a copy callback hung an MPI job](bugs/mpi-duplicate-in-a-copy-callback.md)
- [A sum in a delete callback was wrong, crashed or hung](bugs/mpi-sum-in-a-delete-callback.md)
- [A session that outlived `MPI_Finalize` aborted or hung the job](bugs/mpi-session-outlives-finalize.md)
- [A window in a copy callback gave a wrong sum, and two more callbacks hung or crashed](bugs/mpi-twin-in-a-copied-attribute.md)
- [Under MPICH, the drop-in hides a delete callback's error](bugs/mpich-loses-a-delete-callbacks-error.md) **open**
- [An error handler that throws was called twice](bugs/mpi-error-handler-called-twice.md)
- [Calls from the callbacks of MPI_Finalize hung](bugs/mpi-finalize-callbacks-hang.md)
- [Fortran's `MPI_FINALIZE` crashed in a library that was opened at run time](bugs/mpi-fortran-finalize-in-a-plugin.md)
- [A lack of memory made the drop-in skip a call](bugs/mpi-lack-of-memory-skips-a-call.md)
- [An MPI job hung when a node's ranks were on two machines](bugs/mpi-node-on-two-machines.md)
- [There, a rank that alone made a long sum hung the job](bugs/mpi-lone-sum-hangs-on-a-split-node.md) **open**
- [There, a long sum failed in a program that had used up its communicators](bugs/mpi-split-node-needs-a-communicator.md)
- [There, a long sum hung MPICH's MPI_Finalize](bugs/mpi-split-node-hangs-finalize.md)
- [The drop-in compared neither a program's own operation nor its type](bugs/mpi-own-operation-not-compared.md) **open**
- [A program's own operation was very slow on a column type](bugs/mpi-own-operation-slow-on-columns.md)
- [The drop-in named no stopped rank but a node's first](bugs/mpi-stopped-second-rank-unnamed.md)
- [Two communicators from `MPI_Comm_create_group` got one name](bugs/mpi-groups-get-one-name.md)
- [Two threads could both set up a communicator's twin](bugs/mpi-twin-set-up-twice.md)
- [A node behind a firewall that woke, and was then paused, was taken for dead](bugs/mpi-firewalled-node-paused-after-it-woke.md)
- [The drop-in waited for a year after deaths](bugs/mpi-waits-a-year-after-deaths.md)
- [A local rank that died as the nodes started hung the drop-in's job](bugs/mpi-local-rank-dies-as-the-nodes-start.md)
- [A worker thread's sum after exit() has begun kills an MPI job](bugs/mpi-worker-dies-at-exit.md) **open**
- [Two kinds of wrong MPI program hung under the drop-in](bugs/mpi-wrong-programs-hang.md)
- [MPICH over TCP hung in MPI_Finalize](bugs/mpich-hangs-in-finalize.md)
- [The drop-in skips a library's profiling layer](bugs/drop-in-skips-a-librarys-profiling-layer.md)
- [The drop-in skipped a program's profiling layer](bugs/drop-in-skips-a-profiling-layer.md)
- [A forwarding layer turns the drop-in off](bugs/mpi-forwarding-layer-turns-the-drop-in-off.md) **open**
- [The drop-in aborts a job whose rank ends as the nodes start](bugs/mpi-rank-that-ends-as-nodes-start.md)
- [The drop-in's summary fails an MPICH job that finalizes at exit](bugs/mpi-summary-uses-a-destroyed-store.md)
- [A program without the drop-in got the drop-in's numbers](bugs/program-without-the-drop-in-gets-its-numbers.md)
- [The drop-in skips a profiling layer that is opened at run time](bugs/drop-in-skips-an-opened-layer.md)

### The launcher, the benchmark and the ocean

- [With a full temporary folder, `abort()` and `stop` did not end the job](bugs/abort-lost-on-a-full-temporary-folder.md)
- [A launcher was blind to a library of another version](bugs/launcher-blind-to-another-version.md)
- [A signal could go to an id that had been given out again](bugs/signal-to-a-reused-id.md)
- [A launcher missed an earlier library if its job ended at once, or it came second](bugs/earlier-library-goes-unnoticed.md)
- [The children of a rank that began a session outlived a killed launcher](bugs/children-of-a-new-session-outlive-the-launcher.md)
- [Bad input hung the launcher, or crashed its ranks](bugs/bad-input-hangs-the-launcher.md)
- [The benchmark gave the digest of part of a result as if it were whole](bugs/benchmark-gives-a-partial-digest.md)
- [The benchmark passed though a restarted or evicted node could not join](bugs/benchmark-passes-without-a-restarted-node.md)
- [The launcher killed a restarted rank that was saving its state](bugs/launcher-kills-a-saving-rank.md)
- [One death with exit code 0 turned off all restarts](bugs/death-with-zero-stops-restarts.md)
- [An earlier exit with 0 erased a later failure](bugs/earlier-exit-hides-later-failure.md)
- [Faults that were due together struck in any order](bugs/faults-due-together-change-order.md)
- [A launcher that was frozen before the first map took in the next job](bugs/frozen-launcher-takes-in-the-next-job.md)
- [A job whose majority had been interrupted was not ended](bugs/interrupted-majority-not-ended.md)
- [One reset at a job's end gave its launchers different exit codes](bugs/launchers-last-word-lost.md)
- [Launchers blamed a rank that only followed, and exited with different codes](bugs/machines-blame-the-wrong-rank.md)
- [A new job merged with what was left of an earlier one](bugs/next-job-merges-with-leftovers.md)
- [A job under `nohup` died at a hangup](bugs/nohup-job-dies-at-hangup.md)
- [The ocean ended without its last result](bugs/ocean-ends-without-its-last-result.md)
- [The ocean overwrote checkpoints that it could not use](bugs/ocean-overwrites-checkpoints.md)
- [The ocean overwrote every checkpoint when one rank's were away](bugs/ocean-overwrites-when-a-part-is-away.md)
- [The ocean's picture was lost on a full disk](bugs/ocean-picture-lost-on-a-full-disk.md)
- [The ocean waited for ever for a rank](bugs/ocean-waits-for-ever.md)
- [A machine that came back struck all past faults again](bugs/past-faults-struck-again.md)
- [The command that was run again emptied the live event log](bugs/rerun-empties-event-log.md)
- [A machine that came back forgot its own wrong results](bugs/returned-machine-forgets-wrong-results.md)
- [A result on a shared disk was corrupt](bugs/shared-result-file-is-corrupt.md)
- [A slow reader lost lines, and a blocked one defeated `stop`](bugs/slow-reader-loses-output.md)
- [`gridcast status` of a job that had ended reported the next one](bugs/status-of-another-job.md)
- [`gridcast stop` said that a job had ended when its launcher was only leaving](bugs/stop-meets-a-leaving-launcher.md)
- [`gridcast story` mixed in an earlier job's recordings](bugs/story-mixes-runs.md)
- [A stray child that kept writing held the launcher](bugs/stray-writer-holds-the-launcher.md)
- [With `TMP` set and no `TMPDIR`, `status` and `stop` found no job](bugs/tmp-hides-the-job.md)
- [Write errors exited with 0](bugs/write-errors-exit-with-0.md)
- [A launcher with another key was said never to have come](bugs/wrong-key-forgotten.md)
- [One evicted rank that exited with 0 turned off all restarts](bugs/evicted-rank-turns-restarts-off.md)
- [A line of over 16 MiB was broken in silence](bugs/long-line-is-broken.md)
- [An edit of the settings file kept nodes from restarting](bugs/edited-settings-file-stops-restarts.md)
- [The launcher ignored `state` and `key_file` in the settings file](bugs/launcher-ignores-paths-in-the-settings-file.md)
- [A rank that died inside `join()` held the others for all of `start-timeout`](bugs/death-inside-join-holds-the-job.md)
- [The documents did not say that a reader who leaves ends the job](bugs/reader-who-leaves-was-undocumented.md)
- [A passing read error cost the ocean every rank's checkpoints](bugs/ocean-takes-a-read-error-for-damage.md)
- [The ocean loaded another rank's checkpoint as its own](bugs/ocean-loads-another-ranks-checkpoint.md)
- [`--fail-fast` ignored a death with exit code 0](bugs/fail-fast-ignores-a-death-with-zero.md)
- [A launcher that inherited a blocked SIGCHLD never ended](bugs/launcher-inherits-blocked-signals.md)
- [Output that reached `ulimit -f` killed the job](bugs/file-size-limit-kills-the-launcher.md)
- [With a full temporary folder, running the command again brought no ranks back](bugs/rerun-fails-on-a-full-disk.md)
- [`gridcast resume` hung for the watcher of its folder](bugs/resume-hangs-for-its-watcher.md)
- [The launcher's SIGCONT hung a rank that was checking for leaks](bugs/continuing-a-rank-hangs-its-tracer.md)
- [A job that a spare had finished exited with 137](bugs/late-restart-undoes-a-spares-success.md)
- [`gridcast check` hung if one machine was started again](bugs/check-hangs-when-run-again.md)
- [`gridcast check` warned that equal commands differed](bugs/check-warns-of-equal-commands.md)
- [`gridcast status` took one job's tasks for several jobs](bugs/tasks-pass-for-several-jobs.md)
- [One restarted rank had a finished job run again](bugs/restarted-rank-reruns-a-finished-job.md)
- [With one task a rank, a job that had lost its majority was not ended](bugs/node-counted-once-for-each-task.md)
- [A spare machine that was refused ended a job whose other half was only cut off](bugs/spare-machine-ends-a-cut-job.md)
- [A refused machine that was outside the map ended a job that waited for half of its nodes](bugs/refused-bystander-ends-a-job.md)
- [One refused call marked a live launcher as gone for good](bugs/refused-call-marks-a-launcher-gone.md)
- [Machines that had missed a stop took in the next job](bugs/missed-stop-lets-the-next-job-in.md)
- [A launcher that had just come back let the next job into a stopped one](bugs/returned-launcher-vouches-for-a-silent-machine.md)
- [Before the first map, most of the machines let the next job into a stopped one](bugs/next-job-let-in-before-the-first-map.md)
- [A finished job waited for `start-timeout`](bugs/finished-job-waits-for-a-join.md)
- [A wrapper's exit with 0 hid a death inside the first `join()`](bugs/wrapper-hides-a-death-in-the-first-join.md)
- [`gridcast status` blamed nobody in two jobs that were stuck](bugs/status-blames-nobody.md)
- [A job whose survivors were split by deaths was not ended](bugs/split-survivors-wait.md)
- [A restarted rank 0 got input that was already used up](bugs/restarted-rank-gets-used-input.md)
- [Under `--restarts`, the launcher killed a rank that had left and was saving its results](bugs/restart-kills-a-rank-that-has-left.md)
- [Under `--restarts`, a rank that had saved its results and exited with 0 was run again](bugs/restart-reruns-a-rank-that-has-finished.md)
- [A restarted rank that ended with 0 before it had joined turned all restarts off](bugs/unjoined-restart-turns-restarts-off.md)
- [A restarted rank that never got in was blamed before ranks that had failed earlier](bugs/latecomer-is-blamed-first.md)
- [On one machine, the launcher blames a rank that only followed a slow death](bugs/one-machine-blames-a-follower.md)
- [The ocean counted a copied checkpoint twice](bugs/ocean-counts-a-copied-checkpoint-twice.md)
- [One failed `fork()` at a restart killed the whole job](bugs/failed-fork-at-a-restart-kills-the-job.md)
- [The launcher overrode `listen` in a variable or the settings file](bugs/launcher-overrides-listen.md)
- [With `listen` set, no job of several nodes started on one machine](bugs/listen-breaks-a-job-on-one-machine.md)
- [A machine that came back with a wrong setting could not be brought back by the right command](bugs/corrected-rerun-gets-the-wrong-settings.md)
- [`--fail-fast` ignored ranks that died with their launcher](bugs/fail-fast-ignores-a-lost-machine.md)
- [`--fail-fast` missed ranks whose launcher was run again at once](bugs/fail-fast-misses-a-quick-return.md)
- [With one task a rank, a kill that was asked for failed the job](bugs/asked-for-kill-fails-a-job-of-tasks.md)
- [A launcher that was paused over the job's end exited with 0, and the others with 1](bugs/paused-launcher-splits-the-exit-code.md)
- [The launcher killed a program that had set a short `isolation-timeout` to save its state](bugs/launcher-ignores-the-programs-isolation-timeout.md)
- [A program's own `job-name` or `key-file` blinded the launcher](bugs/programs-own-job-name-blinds-the-launcher.md)
- [Overriding that name mixed two programs' sums](bugs/overridden-job-name-mixes-two-stages.md)
- [A rank that was killed with its node is taken for the cause](bugs/wrapper-gets-a-killed-sibling-blamed.md)
- [A machine with only dead nodes ended a failed job with another exit code](bugs/machine-with-only-dead-nodes-splits-the-exit-code.md)
- [What a launcher said before it gave up outlived it, and a script's jobs mixed](bugs/launcher-that-gave-up-still-counts-as-come.md)
- [`gridcast bench` took its own pause for a hang](bugs/bench-takes-its-own-pause-for-a-hang.md)
- [`--no-labels` added a last newline](bugs/no-labels-adds-a-last-newline.md)
- [`--no-labels` joined an unfinished line to other output](bugs/no-labels-joins-an-unfinished-line-to-others.md)
- [A launcher that was killed as it waited could not come back](bugs/launcher-killed-while-waiting-is-kept-out.md)
- [An old stop keeps a machine out of a later run](bugs/old-stop-note-keeps-a-machine-out-of-a-fresh-run.md)
- [A second program on fewer nodes was ended as it joined](bugs/smaller-second-job-is-ended-as-it-joins.md)
- [A job that had finished in part was failed for a crash that had been made good](bugs/finished-jobs-joiners-blame-a-mended-crash.md)
- [`--fail-fast` ended a job whose dead node was to be restarted](bugs/fail-fast-ends-a-job-that-restarts-should-mend.md)
- [With a given placement, a state and its copy shared a machine](bugs/a-given-placement-hides-the-machines.md)
- [A fault's `duration`, and half of a settings file, were dropped](bugs/bench-drops-what-it-is-given.md)
- [An edited settings file, or `--wiring`, changed a named run's bits](bugs/edited-settings-change-a-named-runs-bits.md)
- [An empty input becomes another machine's](bugs/empty-input-becomes-another-machines.md)
- [The exit code was that of another cause](bugs/exit-code-of-another-cause.md)
- [A stop that all had heard of is forgotten](bugs/heard-stop-is-forgotten.md)
- [An input that is opened by name counts as unread](bugs/input-opened-by-name-counts-as-unread.md)
- [A lack of input used up a run's attempts](bugs/lack-of-input-uses-up-attempts.md)
- [A long input hung a job under Slurm](bugs/long-input-hangs-a-job-under-slurm.md)
- [A machine that was away at the end waited for ever](bugs/machine-away-at-the-end-waits-for-ever.md)
- [Monitoring showed a stalled run as healthy, and a stuck batch as new](bugs/monitoring-shows-a-stalled-run-as-healthy.md)
- [The ocean went on from its old tile files before it had stored them anew](bugs/ocean-goes-on-from-tile-files-before-storing-them.md)
- [An old request stopped a run that had been resumed](bugs/old-request-stops-the-resumed-run.md)
- [A machine with other variables got into a job](bugs/other-variables-get-into-a-job.md)
- [An overwritten input reaches a restarted rank](bugs/overwritten-input-reaches-a-restarted-rank.md)
- [Each power cut left a folder with the key](bugs/power-cuts-leave-copies-of-the-key.md)
- [A program's `abort(143)` stopped its named run for good](bugs/programs-code-passes-for-a-stop.md)
- [Rank 0 got an empty or partial input](bugs/rank-0-loses-its-input.md)
- [Ranks go home to a lost machine](bugs/ranks-go-home-to-a-lost-machine.md)
- [A replaced key file kept a running machine out](bugs/replaced-key-keeps-a-running-machine-out.md)
- [A benchmark that went on from disk reported falsely](bugs/resumed-bench-misreports.md)
- [`bench --resume` of a finished run emptied its result](bugs/resuming-a-finished-bench-erases-its-result.md)
- [A retired node came back after its machine rejoined](bugs/retired-node-comes-back.md)
- [A slow pipe passes for another input](bugs/slow-pipe-passes-for-another-input.md)
- [A Slurm job was not requeued when it should be, and was when it should not](bugs/slurm-job-is-requeued-by-the-highest-code.md)
- [A spare keeps its empty input](bugs/spare-keeps-its-empty-input.md)
- [A stop at a checkpoint loses what a local C++ stream has buffered](bugs/stop-destroys-no-local-stream.md) **open**
- [`stop` did not name hosts that may still run](bugs/stop-hides-hosts-out-of-reach.md)
- [A stop on a machine that was kept out claimed success](bugs/stop-on-a-machine-that-is-kept-out.md)
- [A stop at a checkpoint, or a move, killed ranks before they had closed their files](bugs/stop-or-move-kills-ranks-with-files-open.md)
- [The stop signal ended a named run with 75, and nothing saved](bugs/stop-signal-ends-a-run-unsaved.md)
- [The stop signal was lost, or killed a rank that was starting](bugs/stop-signal-is-lost-or-kills.md)
- [`stop` took an attempt's end for the run's](bugs/stop-takes-an-attempts-end-for-the-runs.md)
- [A paused program below a threaded wrapper missed its SIGTERM](bugs/stopped-program-below-a-thread-misses-its-signal.md)
- [`story` forgot why an attempt ended](bugs/story-forgets-why-an-attempt-ended.md)
- [Two builds of a program ran as one job](bugs/two-builds-run-as-one-job.md)
- [A wrong key was not named](bugs/wrong-key-and-huge-file-are-not-named.md)
- [A leader cannot attach its rank's memory](bugs/a-leader-cannot-attach-its-ranks-memory.md)
- [A move opens the torus under its copies](bugs/a-move-opens-the-torus-under-its-copies.md)
- [A new field of an outcome made old recordings unreadable](bugs/a-new-field-spoils-old-recordings.md)
- [A row that dies in turn takes half a mesh](bugs/a-row-that-dies-in-turn-takes-half-a-mesh.md)
- [An empty input does not bind](bugs/an-empty-input-does-not-bind.md)
- [`create` took a program that does not exist](bugs/create-takes-a-missing-program.md)
- [`create --from-checkpoint` took another grid, and counted as an attempt in vain](bugs/creating-a-run-again-miscounts.md)
- [An exact sum drops an assumed-size array](bugs/exact-sum-drops-an-assumed-size-array.md)
- [File systems differ from what the checkpoints assumed](bugs/file-systems-differ-from-what-was-assumed.md)
- [A first host that stands by offers no input](bugs/first-host-that-stands-by-offers-no-input.md)
- [A named run forgets rank 0's input in a power cut](bugs/input-is-forgotten-in-a-power-cut.md)
- [A late first host ends a job that reads nothing](bugs/late-first-host-ends-a-job-that-reads-nothing.md)
- [A leader keeps every page that its rings have ever used](bugs/leader-keeps-its-rings-pages.md) **open**
- [A run on one machine forgets its input](bugs/one-machine-forgets-its-input.md)
- [Partners avoid a row that no job outlives](bugs/partners-avoid-a-row-that-no-job-outlives.md)
- [A placeholder is over the limit on files](bugs/placeholder-over-the-limit-on-files.md)
- [A process that could not be reaped held its launcher for ever](bugs/process-that-cannot-be-reaped-holds-the-launcher.md)
- [Rank 0 is not seated at its part, so one damaged file refuses the restore](bugs/rank-0-is-not-seated-at-its-part.md)
- [A copy goes unread, so that rank 0 keeps its input](bugs/rank-0s-input-leaves-a-copy-unread.md) **open**
- [`rank-timeout` ends a rank that nobody can be waiting for](bugs/rank-timeout-ends-an-outsider.md)
- [A repeated last call gives another result](bugs/repeated-last-call-gives-another-result.md) **open**
- [Python on a spare takes a piped input for a file](bugs/spare-takes-a-pipe-for-a-file.md)
- [Starting scripts that are not found](bugs/starting-scripts-that-are-not-found.md)
- [A stopped worker passes for finished](bugs/stopped-worker-passes-for-finished.md)
- [Three kinds of code were left out of a job's build](bugs/three-kinds-of-code-are-not-compared.md)
- [An attempt that nobody joined finishes a named run](bugs/attempt-that-nobody-joined-finishes-a-run.md)
- [Input that a process cannot be asked about](bugs/input-that-a-process-cannot-be-asked-about.md)
- [The main thread closes a stopped worker's file](bugs/main-thread-closes-a-stopped-workers-file.md)
- [An upgrade of a script that misses one machine ends a named run](bugs/missed-upgrade-of-a-script-ends-a-run.md)
- [A stopped process that was replaced holds up the finish](bugs/stopped-process-holds-up-the-finish.md)
- [A timed join cuts a stopped worker off](bugs/timed-join-cuts-a-stopped-worker-off.md)
- [A machine with an unrecorded finish ignores the messenger](bugs/unrecorded-finish-ignores-the-messenger.md)
- [`status` advises `--rejoin` for a named run](bugs/status-advises-rejoin-for-a-named-run.md)
- [A stop between two attempts leaves no messenger](bugs/stop-between-attempts-leaves-no-messenger.md)
- [A junior that is mounted again strands a run](bugs/remounted-junior-strands-a-run.md)
- [A stop closes a busy writer's file](bugs/stop-closes-a-busy-writers-file.md)
- [`status` does not say that the lower half can be brought back (fixed)](bugs/status-gives-the-lower-half-up.md)
- [A stop on a standby blamed hosts that had ended](bugs/stop-on-a-standby-blames-hosts-that-have-ended.md)

### Strangers and keys

- [Idle connections could make `join()` throw](bugs/idle-callers-fail-join.md)
- [A launcher held 16 KiB for a stranger, and not 4](bugs/launcher-holds-too-much-for-a-stranger.md)
- [An exception could end a node's calling for good, unseen](bugs/node-stops-calling-for-good.md)
- [The key `password12345678` was accepted](bugs/password-accepted-as-a-key.md)
- [Another user could make `gridcast stop` end the wrong job](bugs/planted-directions-stop-another-job.md)
- [A stranger could make `join()` throw by passing a call on](bugs/relayed-call-fails-join.md)
- [A connection that had been tampered with stayed open](bugs/tampered-connection-stays-open.md)

### Tests and checkers

- [The audit missed a rank that was silently replaced](bugs/audit-misses-a-quick-restart.md)
- [Two of the audit's set pieces failed by their own reading of `/proc`](bugs/set-pieces-misread-proc.md)
- [The test client lost step on a subgroup that started afresh](bugs/test-client-miscounts-a-fresh-subgroup.md)
- [The audit expected a job with no majority to wait for ever](bugs/audit-expects-a-stranded-job-to-wait.md)
- [Another test's node called MPICH's launcher, which died](bugs/test-of-mpich-is-called-by-a-stranger.md)
- [The test of a node on two machines hung inside MPICH](bugs/test-of-a-split-node-hangs-in-the-host.md)
- [A race in the test of endings](bugs/race-in-the-test-of-endings.md)
- [The test of takeovers on real processes could see none](bugs/test-of-takeovers-may-see-none.md)
- [Schedules overran limits that took no account of their work](bugs/schedules-overrun-limits-that-ignore-their-work.md)
- [The testers' client named a subgroup that nobody else did](bugs/test-client-names-differing-subgroups.md)
- [Two jobs under random faults never ended](bugs/tester-waits-for-a-rank-that-cannot-start.md)
- [Starved ranks hid a stop and a blackout from the report](bugs/starved-ranks-hide-a-stop.md)
- [A test demanded that a slow path be named where it was not the limit](bugs/test-demands-a-slow-path-of-starved-ranks.md)
- [A test forbade cutting a link that resets every 20 ms](bugs/test-forbids-cutting-a-flapping-link.md)
- [The model missed an older vote that outranks a newer](bugs/the-model-misses-an-older-vote.md)
- [The testers' excuses for an eviction never lapsed](bugs/excuses-never-lapse.md)
- [Two testers of ports and links were loosened](bugs/port-testers-were-loosened.md)
- [`blight` forbade giving up a slow link for its backlog](bugs/blight-forbids-giving-up-a-backlog.md)
- [The test of busy cores forgot stolen time](bugs/test-of-busy-cores-forgets-stolen-time.md)
- [A test waited for a move that never came](bugs/a-test-awaits-a-move-that-never-comes.md)
