# First loads are of one version

**Problem.** [Code was compared only in `join()`](code-is-compared-once.md), so a module that was edited before the slowest rank imported it gave 20,060 for 80, with exit code 0.
The ledger before that had killed correct programs, since it also judged reloads.

**Rule.** All ranks that load a path for the first time must load the same version, or else the later one's node ends. Once any rank has reloaded a path, its versions are the program's own business.

Each node keeps the least entry of each path, and floods changes. A reload is the least of all, and binds nobody. So the ledger is a plain minimum, and a node judges at once what it hears.
The old ledger's judging of each call, its suspects and its reloads by communicator are not needed.

| weighed | why not |
| --- | --- |
| Refuse any file that has changed since `join()` | It needs no word between ranks. But it ends programs that generate modules, and misses machines whose copies differ. |
| Compare in `begin_timestep()`, `save()` and `finish()` | Sums in between would be wrong, and a job without checkpoints makes none of those. |
| Let the launchers keep the ledger | They hear of a load a tick later, and jobs that are started by hand have none. |
| Go by a module's name | Ranks that each generate `physics.py` in a folder of their own would end. |
| Order entries by their digests alone | It needs no clock, but a late rank or a sleeper could then end all the others. |

**A wrong guess.** Entries first bore the time at which a rank told its node. But survivors may import and then compute, while a newcomer with the edited file makes its call: both survivors ended.
So an entry has the time of the load, and a newcomer is later than any founder. Clocks only decide who ends.

**A job with checkpoints and no spares** would wait out `isolation-timeout` for a restart that loads the same file. So there a founder's node has the launcher end the job, with the cause.

**The newest checkpoint** of a run is [such a first load too](../bugs/ranks-read-different-newest-checkpoints.md).

**What is left.**

- Copies at different paths are compared only in `join()`. System libraries and installed packages' `.py` files are never compared.
- News travels ahead of a call's messages between neighbours. Where routers pass those on, two ranks that load different versions within the same few milliseconds could have one success before the later ends. A message within a node can do so too.
- Machines that each generate another file at one path look like an edit, and are refused.

**Cost.** Each command and meeting asks the loader for its count of loads. A path costs each node about 100 bytes for good. The first call after a load passes through the node.
