# A site's own faults

An independent check set machines up as sites have them, and found ten ways to strand or refuse a right job. Each came from something that we took to be constant.

## Addresses

A node binds with `IP_FREEBIND`, so a card with no carrier keeps nobody out. The error for a forwarded address became a warning, since the two look alike.
A link-local address cannot be bound so: the socket is tied to a card's index, which is another once the card returns. Such a node listens on `::`.

Launchers asked their own nodes over the management network, took silence for a lost majority, and ended a healthy attempt. Admin requests now try a unix socket first.
Trying it second was rejected: with a default route, a call to a lost address takes the whole timeout, and leaves the machine.

## Builds

The build id covers debugging information, and so the name of a compiler's draft.

| option | verdict |
| --- | --- |
| The read-only segments, from memory | Misses `int gain = 7;`, whose first value only the file has. |
| The loaded segments, from the file | Misses an archive that is appended to an executable, or lies in a section that is not loaded. |
| **The whole file, less what only debuggers read** | Chosen. Custom operations are named by it too. |

The file may have been replaced since it was loaded. Its build id shows that, and then stands in, as it does for a library of over 32 MiB.
What that costs: if a library is removed while only some ranks have yet to use an operation in it, they get `mismatch`.

## Staged Python code

We must know that a module's file has not changed since its import. Linux keeps no time of an `exec`, and Python none of its start.
Comparing a module's functions and constants with its source misses what its top level has done to others. The main script's change time is no bound either, since an upgrade copies that too.
So Python now notes the time as it starts, by a `.pth` file or a `sitecustomize` that runs the one it hides. Under `python -S`, the process's start still counts.

## Inodes

Two matching birth times now outweigh the inode. With none, the change time is all that a copy cannot keep. The record's own is of no use: renaming changes it, and so does the touch that keeps purges away.
So each record gets an anchor (`storage/anchors.hpp`), made before it and removed before it. No stored format changes, and a file system with birth times sees none of this.
The anchor's modification time is set back, since sshfs and exFAT give that for the change time. Where there is neither, a remount and `cp -a` look the same, and the disk stays a copy.

## The temporary folder

There is no better place for it: `/run/user` and `/dev/shm` are emptied at logout, and a home or the checkpoints' folder may hang. So the launcher remembers what it holds, and puts that back.
An old note can be worse than none, as that of the newest record would be. Those are not put back. Looking takes at most 0.5% of the launcher's time, by construction.

## Slurm

The last member of an array has the array's id, so the script names it by its index. The launcher, and not the scripts, asks for `NodeAddr`, so that a plain `srun` works too.
