# A new job merged with what was left of an earlier one

## How it showed

An independent check froze one machine as its job ended, and started another job with the same hosts and key.
Six inputs of 100 summed to 402. A job that never ran exited with 0. `bench` reported the earlier run. A
leftover node's call made a new job's `join()` throw, even under another `job-name`.

## Cause

A run had no identity. Its name came from its hosts and ports, so a new launcher looked like a machine that
comes back, and a leftover node like a neighbour.

## Fix

The first machine draws a number once all have come. Launchers pass on entries and standings only within a
run, and nodes get the number in their `job-name`. A launcher that comes later is let in only if it has its
machine's command, the run is not stopped, and enough of the run's nodes are at work, just then,
for it to go on (`return_check.hpp`). Otherwise it waits for the leftover to end, and says so. If it is let in
and none of its ranks is ever admitted, it does not succeed. A node drops another job's call.

At first the command was compared without the program's folder, so `v2/ocean` was let into a run of `v1/ocean`. It is now compared whole.

While a run can go on, the same command on one of its machines means that the machine comes back. That is what the documents have always told a
user to type, and it is no merging of two jobs:

- No second job can begin. It would need a launcher on every machine, and the run's own still holds the port wherever its majority is. There the
  command fails with 2, or has that launcher restart its dead nodes, and says which it did.
- The lost machine's launcher says that it rejoins. Its ranks get `rejoined()`, every member gets `membership_changed` with their names, and
  a sum holds each member's input once.
- To refuse it would be to refuse a recovery. That may be typed on all machines at once, from another folder, or after an input file has changed,
  and is then the same in every byte as a new job that forgot `gridcast stop`.

Nothing that the documents allowed is refused for its command: they said only to "run the command there again".
Nodes that are started by hand are kept apart by their key or `job-name` alone.

## Test

`jobs.Runs.*`, of which `a_program_of_the_same_name_in_another_folder_is_another_job` failed with the first fix. `launch.Machines.OneThatComesBackRejoinsAndHearsWhatItMissed` came back with another command,
and now uses one command for both lives.

An independent check lost and brought back one or two of six to nine machines, replaced the first machine as
the run began, and ran eight jobs back to back. All held. A launcher that was frozen before the first map [did
not](frozen-launcher-takes-in-the-next-job.md). A command that is handed over to a leftover on its own
machine still exits with 0, and says that the result will appear elsewhere.

A later independent check froze one launcher of two, with its ranks and without, and stopped the job on the other machine after 0, 7 or 17 s. It then ran the same command
there, and thawed the first. In none of 14 runs was the new launcher let in, though half of a map may now go on.

## Cost

The launchers' protocol has an introduction, an invitation and a refusal, and a standing has two fingerprints of the command. `GRIDCAST_JOB_NAME` ends with the
run's number. A start takes one more round of gossip. A return takes one question to every node from each
launcher that is called, and up to 2 s more if some are silent. A machine can no longer come back with another
command, or to a run that has lost its majority: that run must be stopped first. That includes a job on two
machines whose surviving nodes have all been restarted, and wait to begin anew.
