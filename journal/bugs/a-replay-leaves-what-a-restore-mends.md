# A replay leaves what a restore mends

**Found by** an independent check of replay.

**How it showed.** Two programs survived a death in ordinary timesteps, and ended in replayable ones.

- An exception ended a rank, whose destructor left a communicator. After the replay, the next save closed that name for all.
- A split had left a rank out. Its newcomer found no name, split alone, and got `mismatch`.

**Cause.** A replay had its own short way to restore a rank, which did only part of what a restore does:

| a restore | a replay did | it now does |
| --- | --- | --- |
| Takes back the register's drops | Nothing | Takes back those since the last save, and survivors repeat their own |
| Forgets that a peer has left, for messages | Nothing | Forgets it of the ranks that were taken over |
| Tells a rank which splits left it out, and gives back the parts that it had left | Nothing | The same notice, `NamesRestored`, for the newcomer |
| Lets the rank's node take messages for those parts again | Nothing | The same call |
| Gives the state, the sizes, the moment and rank 0's stored names | The same | |

The second and fourth rows, and the second half of the third, were found by making this list.

**Fix.** The register keeps only the earliest drop of a communicator, since N ranks' drops would take N² messages. So it cannot tell whose a drop is, and to erase the dead rank's could lose a survivor's.
Each node therefore remembers its own. A drop that precedes a save stays: a recovery may commit that save, nodes hear of that at different times, and all must close the same names in it.

Two other ways lost. To go back whenever there is a drop would have weakened the promise. To put off `leave()` until the next call does nothing for a rank whose other thread is waiting.

**Cost.** A takeover spreads each recent drop once more.

**Tests.** The first five of `AReplay` in `tests/engine/mended_by_a_replay_test.cpp`. `KeepsASurvivorsDropThoughTheDeadRanksWasEarlier` guards the fix, and the others failed before it.
`tools/check-model replayed_drops`, and `tools/fault-campaign --family teams`.
