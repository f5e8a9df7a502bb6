# Bugs

Each file says how a bug showed, its cause, its fix, its test and what the fix cost. One that is marked **open** is so in whole or in part,
and is among the README's [known issues](../README.md#known-issues). Failures that nothing explains are in [unsettled.md](unsettled.md),
and [what the fixes cost together](cost-of-the-fixes.md) has a file of its own.

## Plans

- [With emulation off, `bandwidth` held some sums back](bug-bandwidth-limits-real-links.md)
- [The same command gave other bits on another number of machines](bug-bits-differ-with-the-machines.md)
- [Members whose plans differed waited for ever, if they noticed at all](bug-differing-plans-wait-for-ever.md)
- [A reduction of large custom elements hung, or took too much memory](bug-large-elements-hang.md)
- [Planning had no bound](bug-planning-has-no-bound.md)
- [Planning silenced a node, and the job stalled by itself](bug-planning-silences-a-node.md)
- [A late rank's node held a window for each communicator](bug-late-rank-buffers-a-window-per-communicator.md) **open**
- [A node waited for the lock of its planner's memory](bug-node-waits-for-its-planners-lock.md)
- [Hundreds of planners on one core kept a node from its turn](bug-planners-crowd-out-nodes.md)
- [A port that had healed stayed slow in the map](bug-healed-port-stays-slow.md)
- [Links that slowed down together took a map for every few](bug-slow-links-take-many-maps.md)
- [A halo on a thin torus left its wrap-around sides unwritten](bug-thin-torus-halo-leaves-sides-unwritten.md)
- [With no latency and two slow links, planning used up all memory](bug-zero-latency-planner-loops.md)

## Agreement and links

- [A dead job's map outlived all its processes](bug-a-dead-jobs-map-outlives-it.md)
- [Two processes of one node answered one survey, and healthy nodes crashed](bug-a-node-answers-a-survey-twice.md)
- [A second process of a node put a link out of step, and the job stalled](bug-second-process-puts-a-link-out-of-step.md)
- [Two processes of one node fight for its links](bug-two-processes-fight-for-links.md) **open**
- [A node whose only way round a cut is through one that is coming back is evicted](bug-a-node-behind-one-that-is-coming-back-is-evicted.md) **open**
- [A recovery of over 16 MiB never ended](bug-a-large-recovery-never-ends.md)
- [A late rank went unnamed](bug-a-late-rank-goes-unnamed.md) **open**
- [A call that stood behind an earlier one succeeded long after its deadline](bug-deadline-behind-an-earlier-call.md)
- [A long suspicion timeout had a node refused](bug-a-long-suspicion-timeout-refuses-a-node.md)
- [A node missed the end of the job, and waited ten minutes](bug-a-node-misses-the-end-of-the-job.md)
- [A node whose links flapped was evicted](bug-a-node-whose-links-flap-is-evicted.md)
- [Heartbeats filled an emulated link that crawled and was the only way](bug-heartbeats-fill-a-crawling-link.md)
- [An emulated link that crawled held up the recovery that was to go round it](bug-crawling-link-holds-up-a-recovery.md)
- [A node that died while it was being admitted counted as silent](bug-death-in-admission-counts-as-silence.md)
- [A node that an exception had left half changed ran on](bug-half-changed-node-ran-on.md)
- [A job stopped when exactly half of its nodes restarted](bug-half-the-nodes-restart.md) **open**
- [A machine with exactly half of the nodes cannot come back after a power cut](bug-half-refused-after-a-power-cut.md) **open**
- [A launcher that had once refused a machine never again waited for half of the nodes](bug-launcher-remembers-a-refused-half.md)
- [A node behind a very slow port was evicted](bug-node-behind-a-slow-port-is-evicted.md) **open**
- [Faults that recurred froze the job](bug-recurring-faults-freeze-the-job.md) **open**
- [A link that damages packets was taken for one that flaps](bug-lossy-link-is-taken-for-flapping.md)
- [A lossy link that also flapped stayed in the map](bug-a-lossy-link-that-flaps-stays-in-the-map.md) **open**
- [A node that was back in reach was isolated by a long recovery](bug-a-node-back-in-reach-is-isolated.md)
- [An only link that loses its long packets was given up late or never](bug-an-only-link-that-loses-long-packets.md) **open**
- [Two links that damage long packets took turns, and pauses put a verdict off](bug-links-that-damage-data-take-turns.md) **open**
- [A node that keeps pausing notices silence late](bug-a-pausing-node-notices-silence-late.md) **open**
- [A node kept giving up its last link, and so froze the rest](bug-a-node-keeps-giving-up-its-last-link.md)
- [A death behind a flapping link was noticed late](bug-a-death-behind-a-flapping-link-is-noticed-late.md)
- [A healthy node behind one that kept failing was evicted](bug-a-node-behind-one-that-keeps-failing-is-evicted.md) **open**
- [A slow port got a healthy port or link blamed](bug-slow-port-gets-healthy-ones-blamed.md) **open**
- [A healthy member was evicted for failures that it had recovered from](bug-a-member-is-evicted-for-old-failures.md)
- [Padding filled leaders' memory, and held up every call](bug-padding-fills-memory.md)
- [A real link that crawled went unnoticed](bug-real-link-that-crawls-goes-unnoticed.md)
- [A machine that kept rebooting got its links called lossy](bug-reboots-make-a-link-lossy.md)
- [Stale news of an earlier process evicted a paused node](bug-stale-news-evicts-a-paused-node.md)
- [A node that was starved of CPU was evicted](bug-starved-node-is-evicted.md)

## Communicators

- [A communicator whose members all restart vanishes](bug-communicator-forgotten.md)
- [`reopen()` gave the older of two namesakes, if the later was split while all its members were away](bug-reopen-misorders-a-split-made-while-away.md)
- [`reopen()` found nothing once the parent was destroyed](bug-reopen-after-closed-parent.md)
- [`reopen()` gave the older of two subgroups of one name](bug-reopen-gave-older-subgroup.md)
- [`reopen()` gave a namesake that all its members had destroyed](bug-reopen-gives-a-destroyed-namesake.md)
- [`reopen()` passed over what a failing rank had unwound](bug-reopen-passes-over-what-was-unwound.md) **open**
- [A rank that failed with a call open closed its communicators for good](bug-reopen-unwinding-with-a-call-open-closes-for-good.md) **open**
- [A handler's `return` made an orphan of what its exception had unwound](bug-handlers-return-makes-an-orphan.md) **open**
- [The marks of a failed rank misled `reopen()` for ever](bug-reopen-marks-outlive-the-failed-rank.md)
- [A rank that came back had two different failures of its old subgroup](bug-subgroup-failure-not-repeated-after-a-return.md)
- [Communicators that only lost ranks held piled up](bug-lost-ranks-communicators-pile-up.md) **open**
- [A subgroup that was opened again gave its children the ids of the old one's](bug-subgroup-child-id-reused.md)
- [One of two threads that opened the same subgroup hung](bug-subgroup-from-two-threads.md)
- [`subgroup()` hung on other arguments or a leaver](bug-subgroup-hung.md) **open**
- [Two ranks that waited for each other in `subgroup()` hung if the members between them did not call](bug-subgroup-circle-goes-unseen.md)
- [No subgroup opened with a node that had once restarted](bug-subgroup-never-opened-after-a-restart.md)
- [Members of a subgroup had different failures](bug-subgroup-outcomes-differed.md)
- [A rank that came back had another failure of a subgroup than the rest](bug-subgroup-outcome-differs-after-a-return.md)
- [A node that was left out while it waited for a subgroup then spun](bug-node-spins-after-a-wait-for-a-subgroup.md)

## A rank's process

- [Another thread's call zeroed buffers that exit() may have freed](bug-call-during-leaving-zeroes-freed-buffers.md)
- [A caught bad_alloc on a local rank gave a wrong sum, or a hang](bug-caught-bad-alloc-loses-a-message.md)
- [A caught bad_alloc skipped a call's number](bug-caught-bad-alloc-skips-a-call.md)
- [A closed standard output or error hung the job](bug-closed-standard-stream-hangs-the-job.md)
- [An operation for another element type gave a partial sum](bug-operation-for-another-type.md) **open**
- [`std::cout` was never flushed at exit](bug-cout-not-flushed.md)
- [At the limit on threads, one death aborted every survivor](bug-death-aborts-survivors-at-the-thread-limit.md)
- [A later call gave `evicted` while an earlier one was still open](bug-eviction-overtakes-an-earlier-call.md)
- [An exception destroyed the buffer of another thread's call](bug-exception-destroys-a-buffer.md) **open**
- [An exception destroyed a table that an open operation used](bug-exception-destroys-a-table.md) **open**
- [A throw by a library with its own libstdc++ went unheard](bug-librarys-throw-goes-unheard.md) **open**
- [Half-filled scratch space passed for padding, and let a destroyed table through](bug-scratch-space-passed-for-padding.md)
- [An operation that logged or allocated cost its node its place after an exception](bug-logging-operation-was-evicted.md) **open**
- [A stack trace counts as a throw in a program that carries the unwinder](bug-stack-trace-counts-as-a-throw.md) **open**
- [A snapshot that could not prepare itself cost a correct node its place](bug-snapshot-allocates-too-late.md)
- [A `fork()` beside a throw stalled it for a minute, and cost the node its place](bug-fork-beside-a-throw.md)
- [An exit during `rejoin()` hung the whole job](bug-exit-during-rejoin.md)
- [On AArch64, `exit()` wrote over 16 bytes of `main`'s arrays](bug-exit-on-aarch64-overwrote-main.md)
- [A rank's exit status was heard too late](bug-exit-status-heard-late.md) **open**
- [A join() that ran out of memory could hang the whole job](bug-failed-join-hangs-the-job.md)
- [A full standard error got a healthy node evicted](bug-full-standard-error-evicts-a-node.md)
- [The program's locale changed how a rank joined and ended](bug-global-locale.md)
- [join() raised SIGFPE with floating-point traps on](bug-join-raises-sigfpe.md)
- [A dying rank's last warning held up the whole job](bug-last-warning-holds-up-the-job.md)
- [A late rank's node kept each failure that it had missed](bug-late-ranks-failures-pile-up.md) **open**
- [A leader read and wrote memory that its local rank had protected](bug-leader-ignores-protected-memory.md)
- [A leader that waited for a local rank took no signal](bug-leader-takes-no-signal-in-join.md)
- [A leader used whatever was behind a dead local rank's process id](bug-leader-uses-a-dead-ranks-process-id.md)
- [A long handler gave a wrong sum, and `exit()` in one lost its exit handlers](bug-long-handler-gave-a-wrong-sum.md)
- [Different `noexcept` functions counted as one operation](bug-noexcept-functions-matched.md)
- [One custom operation could run twice at once on a rank](bug-operation-runs-twice-at-once.md)
- [An overtaken operation cost a correct program its node](bug-overtaken-operation-costs-a-node.md)
- [Two operations that shared scratch space gave a wrong sum](bug-operations-share-scratch-space.md) **open**
- [A punctual leader was blamed for a deadline](bug-punctual-leader-blamed.md)
- [A punctual local rank was blamed when its leader was paused](bug-punctual-local-rank-blamed.md)
- [A child of _Fork hid a rank's death, and the job hung](bug-raw-child-hides-a-death.md) **open**
- [A second join() failed on nodes of several ranks](bug-second-join-fails.md)
- [A long signal handler got its node evicted](bug-signal-handler-silences-node.md) **open**
- [A slow custom operation held up calls that did not need it](bug-slow-operation-holds-up-other-calls.md)
- [An operation with many slow uses kept borrowed links](bug-slow-operation-keeps-borrowed-links.md)
- [Small requests pinned large buffers](bug-small-requests-pin-large-buffers.md)
- [A stopped leader hung its local ranks for ever](bug-stopped-leader-hangs-local-ranks.md) **open**
- [Abandoning a local rank's split killed its node](bug-abandoned-split-kills-its-node.md)
- [A stopped local rank's many requests stopped with it](bug-stopped-rank-holds-up-its-many-requests.md) **open**
- [A signal handler that threw hung its rank](bug-throwing-signal-handler-hangs-a-rank.md)
- [A program with megabytes of thread-local data crashed in `join()`](bug-large-thread-locals-crash-join.md)
- [For a while, a program that was built with earlier headers got wrong sums](bug-old-program-takes-no-turns.md)

## C, Fortran and Python

- [A C enum of 255 was undefined behaviour before it was checked](bug-c-enum-out-of-range.md)
- [A Fortran allocatable component travelled as its address](bug-fortran-component-travels-as-an-address.md) **open**
- [A copied Fortran request reported another call's success](bug-fortran-copied-request.md) **open**
- [A Fortran call on a copy of an open request's output is not refused](bug-fortran-copy-of-an-open-output.md) **open**
- [A freed Fortran communicator's copy stayed closed when it was given a live handle](bug-fortran-copy-with-a-live-handle.md)
- [Fortran refused empty sections, and took some assumed-size arrays for empty or short](bug-fortran-empty-and-assumed-size-arrays.md)
- [Through a module of the program's own, Fortran's generic calls picked other forms](bug-fortran-forms-reversed-through-a-module.md)
- [Fortran's `start` refuses a scalar of a derived type](bug-fortran-start-refuses-derived-scalars.md) **open**
- [Fortran's `gridcast_buffer` moved the program's allocatable array](bug-fortran-start-moves-an-allocatable-array.md) **open**
- [A failure zeroed the input of a Fortran call in place on `cells%depth`](bug-fortran-in-place-part-zeroed-by-a-failure.md) **open**
- [After one failure of a long call, a Fortran root was late for every retry](bug-fortran-failure-makes-the-root-late.md)
- [Optimized Fortran read a request's output before the wait](bug-fortran-request-output-stale.md) **open**
- [Fortran refused an empty part or expression](bug-fortran-empty-part-is-refused.md) **open**
- [A Fortran parameterized type travelled as an address](bug-fortran-parameterized-type.md)
- [Fortran refused an array that `reshape` had allocated](bug-fortran-reshaped-array-is-refused.md) **open**
- [Fortran refused a polymorphic array even inside `select type`](bug-fortran-select-type-array-is-refused.md) **open**
- [A Fortran broadcast through a pointer to a part moved whole elements](bug-fortran-pointer-to-a-part.md) **open**
- [A Fortran call on `state%waves%re` moved both parts](bug-fortran-complex-part-of-a-component.md) **open**
- [Fortran strings moved the wrong bytes](bug-fortran-strings-move-the-wrong-bytes.md) **open**
- [Different operations counted as one if their code was made at run time](bug-run-time-code-counts-as-one.md) **open**
- [In Python, a caught exception is a leave unless the communicator is in a `with`](bug-python-caught-exception-is-a-leave.md) **open**
- [Python refused two requests on different fields of one array](bug-python-disjoint-fields-refused.md)
- [Python's broadcast of a `timedelta64` lost its unit](bug-python-duration-loses-its-unit.md)
- [Python compared most dtypes only by their size](bug-python-dtypes-compared-by-size.md)
- [An exception in Python could skip a call's number, or become a refusal](bug-python-exception-skips-a-number.md)
- [Python's integers wrapped in a sum](bug-python-integers-wrap.md)
- [Ctrl-C did nothing in Python's join() and rejoin()](bug-python-join-ignores-ctrl-c.md)
- [Python refused long integers, or took them for a mismatch](bug-python-long-integers.md) **open**
- [Python overwrote fields that it was not given](bug-python-overwrites-fields.md)
- [Python refused `b""` for a buffer that only the root uses](bug-python-refuses-empty-bytes.md)
- [Python refused two valid calls](bug-python-refuses-valid-calls.md)

## The MPI drop-in

- [Asking for the program's break shrank its heap under MPICH](bug-asking-for-the-break-shrank-the-heap.md)
- [Any connection woke a rank on standby](bug-anyone-wakes-a-rank-on-standby.md)
- [A fatal error under Open MPI sometimes gave no reason](bug-fatal-mpi-error-lost-its-message.md)
- [`MPI_Cart_map` gave another rank than `MPI_Cart_create`](bug-mpi-cart-map-disagrees.md)
- [A duplicate inside a copy callback hung an MPI job](bug-mpi-duplicate-in-a-copy-callback.md)
- [A sum in a delete callback was wrong, crashed or hung](bug-mpi-sum-in-a-delete-callback.md)
- [A session that outlived `MPI_Finalize` aborted or hung the job](bug-mpi-session-outlives-finalize.md)
- [A window in a copy callback gave a wrong sum, and two more callbacks hung or crashed](bug-mpi-twin-in-a-copied-attribute.md)
- [Under MPICH, the drop-in hides a delete callback's error](bug-mpich-loses-a-delete-callbacks-error.md) **open**
- [An error handler that throws was called twice](bug-mpi-error-handler-called-twice.md)
- [Calls from the callbacks of MPI_Finalize hung](bug-mpi-finalize-callbacks-hang.md)
- [Fortran's `MPI_FINALIZE` crashed in a library that was opened at run time](bug-mpi-fortran-finalize-in-a-plugin.md)
- [A lack of memory made the drop-in skip a call](bug-mpi-lack-of-memory-skips-a-call.md)
- [An MPI job hung when a node's ranks were on two machines](bug-mpi-node-on-two-machines.md)
- [There, a rank that alone made a long sum hung the job](bug-mpi-lone-sum-hangs-on-a-split-node.md) **open**
- [There, a long sum failed in a program that had used up its communicators](bug-mpi-split-node-needs-a-communicator.md)
- [There, a long sum hung MPICH's MPI_Finalize](bug-mpi-split-node-hangs-finalize.md)
- [The drop-in compared neither a program's own operation nor its type](bug-mpi-own-operation-not-compared.md) **open**
- [A program's own operation was very slow on a column type](bug-mpi-own-operation-slow-on-columns.md)
- [The drop-in named no stopped rank but a node's first](bug-mpi-stopped-second-rank-unnamed.md)
- [Two communicators from `MPI_Comm_create_group` got one name](bug-mpi-groups-get-one-name.md)
- [Two threads could both set up a communicator's twin](bug-mpi-twin-set-up-twice.md)
- [A node behind a firewall that woke, and was then paused, was taken for dead](bug-mpi-firewalled-node-paused-after-it-woke.md)
- [The drop-in waited for a year after deaths](bug-mpi-waits-a-year-after-deaths.md)
- [A local rank that died as the nodes started hung the drop-in's job](bug-mpi-local-rank-dies-as-the-nodes-start.md)
- [A worker thread's sum after exit() has begun kills an MPI job](bug-mpi-worker-dies-at-exit.md) **open**
- [Two kinds of wrong MPI program hung under the drop-in](bug-mpi-wrong-programs-hang.md)
- [MPICH over TCP hung in MPI_Finalize](bug-mpich-hangs-in-finalize.md)

## The launcher, the benchmark and the ocean

- [With a full temporary folder, `abort()` and `stop` did not end the job](bug-abort-lost-on-a-full-temporary-folder.md)
- [A launcher was blind to a library of another version](bug-launcher-blind-to-another-version.md)
- [A signal could go to an id that had been given out again](bug-signal-to-a-reused-id.md)
- [A launcher missed an earlier library if its job ended at once, or it came second](bug-earlier-library-goes-unnoticed.md)
- [The children of a rank that began a session outlived a killed launcher](bug-children-of-a-new-session-outlive-the-launcher.md)
- [Bad input hung the launcher, or crashed its ranks](bug-bad-input-hangs-the-launcher.md)
- [The benchmark gave the digest of part of a result as if it were whole](bug-benchmark-gives-a-partial-digest.md)
- [The benchmark passed though a restarted or evicted node could not join](bug-benchmark-passes-without-a-restarted-node.md)
- [The launcher killed a restarted rank that was saving its state](bug-launcher-kills-a-saving-rank.md)
- [One death with exit code 0 turned off all restarts](bug-death-with-zero-stops-restarts.md)
- [An earlier exit with 0 erased a later failure](bug-earlier-exit-hides-later-failure.md)
- [Faults that were due together struck in any order](bug-faults-due-together-change-order.md)
- [A launcher that was frozen before the first map took in the next job](bug-frozen-launcher-takes-in-the-next-job.md)
- [A job whose majority had been interrupted was not ended](bug-interrupted-majority-not-ended.md)
- [One reset at a job's end gave its launchers different exit codes](bug-launchers-last-word-lost.md)
- [Launchers blamed a rank that only followed, and exited with different codes](bug-machines-blame-the-wrong-rank.md)
- [A new job merged with what was left of an earlier one](bug-next-job-merges-with-leftovers.md)
- [A job under `nohup` died at a hangup](bug-nohup-job-dies-at-hangup.md)
- [The ocean ended without its last result](bug-ocean-ends-without-its-last-result.md)
- [The ocean overwrote checkpoints that it could not use](bug-ocean-overwrites-checkpoints.md)
- [The ocean's picture was lost on a full disk](bug-ocean-picture-lost-on-a-full-disk.md)
- [The ocean waited for ever for a rank](bug-ocean-waits-for-ever.md)
- [A machine that came back struck all past faults again](bug-past-faults-struck-again.md)
- [The command that was run again emptied the live event log](bug-rerun-empties-event-log.md)
- [A machine that came back forgot its own wrong results](bug-returned-machine-forgets-wrong-results.md)
- [A result on a shared disk was corrupt](bug-shared-result-file-is-corrupt.md)
- [A slow reader lost lines, and a blocked one defeated `stop`](bug-slow-reader-loses-output.md)
- [`gridcast status` of a job that had ended reported the next one](bug-status-of-another-job.md)
- [`gridcast stop` said that a job had ended when its launcher was only leaving](bug-stop-meets-a-leaving-launcher.md)
- [`gridcast story` mixed in an earlier job's recordings](bug-story-mixes-runs.md)
- [A stray child that kept writing held the launcher](bug-stray-writer-holds-the-launcher.md)
- [With `TMP` set and no `TMPDIR`, `status` and `stop` found no job](bug-tmp-hides-the-job.md)
- [Write errors exited with 0](bug-write-errors-exit-with-0.md)
- [A launcher with another key was said never to have come](bug-wrong-key-forgotten.md)
- [One evicted rank that exited with 0 turned off all restarts](bug-evicted-rank-turns-restarts-off.md) **open**
- [A line of over 16 MiB was broken in silence](bug-long-line-is-broken.md)
- [An edit of the settings file kept nodes from restarting](bug-edited-settings-file-stops-restarts.md)
- [The launcher ignored `state` and `key_file` in the settings file](bug-launcher-ignores-paths-in-the-settings-file.md)
- [A rank that died inside `join()` held the others for all of `start-timeout`](bug-death-inside-join-holds-the-job.md)
- [The documents did not say that a reader who leaves ends the job](bug-reader-who-leaves-was-undocumented.md)
- [A passing read error cost the ocean every rank's checkpoints](bug-ocean-takes-a-read-error-for-damage.md)
- [The ocean loaded another rank's checkpoint as its own](bug-ocean-loads-another-ranks-checkpoint.md)
- [`--fail-fast` ignored a death with exit code 0](bug-fail-fast-ignores-a-death-with-zero.md) **open**
- [A launcher that inherited a blocked SIGCHLD never ended](bug-launcher-inherits-blocked-signals.md)
- [Output that reached `ulimit -f` killed the job](bug-file-size-limit-kills-the-launcher.md)
- [With a full temporary folder, running the command again brought no ranks back](bug-rerun-fails-on-a-full-disk.md)
- [`gridcast check` hung if one machine was started again](bug-check-hangs-when-run-again.md)
- [`gridcast check` warned that equal commands differed](bug-check-warns-of-equal-commands.md)
- [`gridcast status` took one job's tasks for several jobs](bug-tasks-pass-for-several-jobs.md)
- [One restarted rank had a finished job run again](bug-restarted-rank-reruns-a-finished-job.md)
- [With one task a rank, a job that had lost its majority was not ended](bug-node-counted-once-for-each-task.md)
- [A spare machine that was refused ended a job whose other half was only cut off](bug-spare-machine-ends-a-cut-job.md)
- [A refused machine that was outside the map ended a job that waited for half of its nodes](bug-refused-bystander-ends-a-job.md)
- [One refused call marked a live launcher as gone for good](bug-refused-call-marks-a-launcher-gone.md)
- [Machines that had missed a stop took in the next job](bug-missed-stop-lets-the-next-job-in.md) **open**
- [A launcher that had just come back let the next job into a stopped one](bug-returned-launcher-vouches-for-a-silent-machine.md) **open**
- [Before the first map, most of the machines let the next job into a stopped one](bug-next-job-let-in-before-the-first-map.md)
- [A finished job waited for `start-timeout`](bug-finished-job-waits-for-a-join.md) **open**
- [A wrapper's exit with 0 hid a death inside the first `join()`](bug-wrapper-hides-a-death-in-the-first-join.md)
- [`gridcast status` blamed nobody in two jobs that were stuck](bug-status-blames-nobody.md)
- [A job whose survivors were split by deaths was not ended](bug-split-survivors-wait.md)
- [A restarted rank 0 got input that was already used up](bug-restarted-rank-gets-used-input.md)
- [Under `--restarts`, the launcher killed a rank that had left and was saving its results](bug-restart-kills-a-rank-that-has-left.md)
- [Under `--restarts`, a rank that had saved its results and exited with 0 was run again](bug-restart-reruns-a-rank-that-has-finished.md)
- [A restarted rank that ended with 0 before it had joined turned all restarts off](bug-unjoined-restart-turns-restarts-off.md)
- [A restarted rank that never got in was blamed before ranks that had failed earlier](bug-latecomer-is-blamed-first.md)
- [On one machine, the launcher blames a rank that only followed a slow death](bug-one-machine-blames-a-follower.md) **open**
- [The ocean counted a copied checkpoint twice](bug-ocean-counts-a-copied-checkpoint-twice.md)
- [One failed `fork()` at a restart killed the whole job](bug-failed-fork-at-a-restart-kills-the-job.md)
- [The launcher overrode `listen` in a variable or the settings file](bug-launcher-overrides-listen.md)
- [With `listen` set, no job of several nodes started on one machine](bug-listen-breaks-a-job-on-one-machine.md) **open**
- [A machine that came back with a wrong setting could not be brought back by the right command](bug-corrected-rerun-gets-the-wrong-settings.md)
- [`--fail-fast` ignored ranks that died with their launcher](bug-fail-fast-ignores-a-lost-machine.md)
- [`--fail-fast` missed ranks whose launcher was run again at once](bug-fail-fast-misses-a-quick-return.md)
- [With one task a rank, a kill that was asked for failed the job](bug-asked-for-kill-fails-a-job-of-tasks.md)
- [A launcher that was paused over the job's end exited with 0, and the others with 1](bug-paused-launcher-splits-the-exit-code.md)
- [The launcher killed a program that had set a short `isolation-timeout` to save its state](bug-launcher-ignores-the-programs-isolation-timeout.md)
- [A program's own `job-name` or `key-file` blinded the launcher](bug-programs-own-job-name-blinds-the-launcher.md) **open**
- [Overriding that name mixed two programs' sums](bug-overridden-job-name-mixes-two-stages.md)
- [A rank that was killed with its node is taken for the cause](bug-wrapper-gets-a-killed-sibling-blamed.md) **open**
- [A machine with only dead nodes ended a failed job with another exit code](bug-machine-with-only-dead-nodes-splits-the-exit-code.md)
- [What a launcher said before it gave up outlived it, and a script's jobs mixed](bug-launcher-that-gave-up-still-counts-as-come.md) **open**
- [`gridcast bench` took its own pause for a hang](bug-bench-takes-its-own-pause-for-a-hang.md)
- [`--no-labels` added a last newline](bug-no-labels-adds-a-last-newline.md)
- [`--no-labels` joined an unfinished line to other output](bug-no-labels-joins-an-unfinished-line-to-others.md)
- [A launcher that was killed as it waited could not come back](bug-launcher-killed-while-waiting-is-kept-out.md) **open**
- [An old stop keeps a machine out of a later run](bug-old-stop-note-keeps-a-machine-out-of-a-fresh-run.md) **open**
- [A second program on fewer nodes was ended as it joined](bug-smaller-second-job-is-ended-as-it-joins.md)
- [A job that had finished in part was failed for a crash that had been made good](bug-finished-jobs-joiners-blame-a-mended-crash.md)
- [`--fail-fast` ended a job whose dead node was to be restarted](bug-fail-fast-ends-a-job-that-restarts-should-mend.md)

## Strangers and keys

- [Idle connections could make `join()` throw](bug-idle-callers-fail-join.md)
- [A launcher held 16 KiB for a stranger, and not 4](bug-launcher-holds-too-much-for-a-stranger.md)
- [An exception could end a node's calling for good, unseen](bug-node-stops-calling-for-good.md)
- [The key `password12345678` was accepted](bug-password-accepted-as-a-key.md)
- [Another user could make `gridcast stop` end the wrong job](bug-planted-directions-stop-another-job.md)
- [A stranger could make `join()` throw by passing a call on](bug-relayed-call-fails-join.md)
- [A connection that had been tampered with stayed open](bug-tampered-connection-stays-open.md)

## Tests and checkers

- [The audit missed a rank that was silently replaced](bug-audit-misses-a-quick-restart.md)
- [Two of the audit's set pieces failed by their own reading of `/proc`](bug-set-pieces-misread-proc.md)
- [The test client lost step on a subgroup that started afresh](bug-test-client-miscounts-a-fresh-subgroup.md)
- [The audit expected a job with no majority to wait for ever](bug-audit-expects-a-stranded-job-to-wait.md)
- [Another test's node called MPICH's launcher, which died](bug-test-of-mpich-is-called-by-a-stranger.md)
- [The test of a node on two machines hung inside MPICH](bug-test-of-a-split-node-hangs-in-the-host.md)
- [A race in the test of endings](bug-race-in-the-test-of-endings.md)
- [Schedules overran limits that took no account of their work](bug-schedules-overrun-limits-that-ignore-their-work.md)
- [The testers' client named a subgroup that nobody else did](bug-test-client-names-differing-subgroups.md)
- [Two jobs under random faults never ended](bug-tester-waits-for-a-rank-that-cannot-start.md)
- [A test demanded that a slow path be named where it was not the limit](bug-test-demands-a-slow-path-of-starved-ranks.md)
- [A test forbade cutting a link that resets every 20 ms](bug-test-forbids-cutting-a-flapping-link.md)
- [The model missed an older vote that outranks a newer](bug-the-model-misses-an-older-vote.md)
- [The testers' excuses for an eviction never lapsed](bug-excuses-never-lapse.md)
- [Two testers of ports and links were loosened](bug-port-testers-were-loosened.md)
- [`blight` forbade giving up a slow link for its backlog](bug-blight-forbids-giving-up-a-backlog.md)
