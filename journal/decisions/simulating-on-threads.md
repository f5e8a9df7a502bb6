# Simulating on threads

**The problem.** The target took about 50 minutes to simulate, and should take under 10, with the same figures. A timestep on 64x65 has about 20 million wake-ups, and the run has 16 with its redone ones, and four saves.
Ten minutes allow 1.5 us for each. [One thread](thousands-of-nodes.md) needs 1.9 when everything is in the cache, and 5 to 6 when it is not. So no work on one thread could reach it.
That entry dropped threads because they save no CPU time. The aim is now minutes.

