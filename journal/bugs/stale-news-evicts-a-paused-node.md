# Stale news of an earlier process evicted a paused node

**How it showed.** In the simulator, with `evict-silent` off, a node that had been restarted a minute before was evicted for a pause.

**Cause.** A neighbour had seen its earlier process end, and their link was then cut. Only a member forgot such news, on the map that
admitted the new process. This neighbour was out of the job at that time, and later still reported the node as gone.

**Fix.** Any node that installs a map forgets what it saw of the neighbours that the map admits. If it has missed a map, it does so
for all its live neighbours.

**Test.** `SilentNodes.AreNotTakenForGoneOnNewsOfAnEarlierProcess`, which failed before.
An independent check reran the first case. By its reading, a real death is forgotten only by a node that was no member when it saw it.

**Cost.** A node that is coming back may forget a death that is real. If no other neighbour saw it, the dead node counts as silent.
