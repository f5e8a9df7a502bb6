# `stop` took an attempt's end for the run's

## How it showed

In independent checks of named runs, `gridcast stop` gave 0 while the run went on, if a rank of that machine had just aborted. So did
`stop --at-checkpoint`, if an attempt failed before the save. On a host that had become a standby, `stop` and `status` said that several jobs ran there.

## Cause

Each attempt has its own folder, and `stop` waited only for that to go. The abort's order held the one place for an order in it.
The last launcher's folder was kept until the next launcher was made, and a standby makes none.

## Fix

Each folder names its process. `stop` waits for that process, follows it to its next folder, and asks again there (`launch/files/launcher_process.hpp`).
A host that waits for a place lets its last launcher's folder go.

That left a moment between two folders, in which `stop` and `status` found nothing, and a test had been changed to wait it out. Now a folder goes only once the next is whole,
and a command that fails as they change tries again. A machine that can make no launcher has a small folder too, if it has room for one.

## Test

`tests/jobs/stops/stop_command_test.py`: `AStopBetweenAttempts`.

## Cost

None. From another pid namespace, or before Linux 5.3, `stop` can still watch only the folder.
