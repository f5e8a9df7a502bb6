# With emulation off, `bandwidth` held some sums back

**How it showed.** A row with a cut took 24.6 s for a reduce of 16 MB with `bandwidth` at 10 Mbit/s, and
0.04 s with a high one. The setting is meant to be no limit there. An independent check found it.

**Cause.** `line`, `forked-chains` and `snake` pace some lanes by the clock, at the rate of the setting, and
the engine kept that pace on real links too.

**Fix.** The engine keeps a lane's pace only with emulation on. The plans are the same either way.

**Test.** `LowBandwidth.*` simulates links that are a thousand times as fast as the setting: for that row, and
for every algorithm of a broadcast, a reduce and an allreduce.

An independent check ran the first case again, and it held.

**Cost.** Where the setting is right, those lanes may now run ahead on real links, and hold others up. That was
not measured again. [rows-and-holes.md](../decisions/rows-and-holes.md) and [damaged-grids.md](../decisions/damaged-grids.md) say what the
pace once gained.
