# A restore hangs behind a restarted node

An independent check of the core found it by reading, and then showed it on real processes.

## How it showed

A job has checkpoints, no spares, routers, and a split. A cut link puts one node on another's route. That node is killed and restarted.
Every rank then waits in `restore()` for ever, and `status` blames nobody. With a newcomer that runs in snatches it took one to nine deaths.
It also showed with no such help, after 22 deaths at a `latency` of 5 ms. Without the split, 50 deaths passed.

## Cause

Only read, but each hang whose era was noted was in one that it predicts. `Router::pass_only()` drops held packets that are earlier than its label, by a signed difference of 32 bits.
A new node's label is call 0 of the world. An era begins at N x 10^12, whose low 32 bits are negative for N = 1, 2, 6, 7, 8 and half of all later ones.
A packet that is read together with the map is held, and `CommTable::install()` then drops it in `share_grid()`. Nobody asks for it again.

## Fix

Only a call that was named under the present map makes a held packet old.

## Test

`jobs.RestoreAfterARestart`, with 120 deaths.
