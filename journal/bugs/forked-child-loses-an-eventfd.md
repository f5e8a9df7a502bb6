# A forked child loses one of the program's eventfds

## How it showed

An independent check of the clients found it. A node's second rank left, opened eventfds and forked. One was closed in
the child. The node's first rank lost none.

## Cause

`os/forks.cpp` never erases a mark, since a number that is used again shows another inode. But all eventfds, epolls and
timers share one inode, and by reading a local rank marks the one that its leader sends it.

## Fix

Such descriptors get no mark. A child may keep the library's eventfd, since nobody waits for it to close.

## Test

`jobs.AChildOfARankThatHasLeft.keeps_the_programs_descriptors`.
