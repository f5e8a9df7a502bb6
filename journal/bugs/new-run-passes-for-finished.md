# An earlier run's record made a new run "finish" with no step made

## How it showed

An independent check of named runs let one finish, emptied the hosts' folders, and created it anew. The standby kept its
folder. The new run's `resume` said "has finished" and gave 0, and empty hosts copied the old ending. It also showed
without standbys, when a machine of spares kept its folder. There the one machine with the new run was refused.

## Cause

Hosts took the newest record on any disk, of whatever run, and compared only its command. Launchers did choose a run first,
but by its number of attempts, and a new run has none.

## Fix

Hosts and launchers choose by one rule (`launch/host/meant_run.hpp`): the run on most machines, or else an open one before one that
has ended. A machine takes an ending only if it is of its own run. One with an empty folder has no run of its own, so it first
hears every machine, and takes the ending only if they hold no second run. Hosts of another run get places last, and a standby
of another run is refused as soon as an attempt runs.

A majority would not do for the empty machine: a new run is on one disk only, and standbys may outnumber hosts.

A machine with the old folder that hears of no other run still says that its run has finished. It is in the very state of a machine
that is resumed alone after its run's end, which must give 0. It writes nothing, and no other machine follows it.

## Test

`tests/jobs/named_runs/reused_names_test.py`. Five of its six tests fail without the fix. The sixth shows that an emptied machine still hears of a true end.

## Cost

After a run's end, a machine whose folder is empty waits until all machines have run `resume`, where one was enough.
