# An unseen failure hides a death from a restore that goes back

An independent check of [the fix for going back](going-back-hides-a-death.md) found it.

**How it shows.** A rank dies. The others call `start_save()`, or drop a batch whose call they have not checked. Then they `restore()` to go back and halve their timestep. That succeeds, and the newcomer goes on from its first restore with the whole timestep. A sum of 2.5 succeeds, where 2 is due.

**Cause.** `Session::await()` counts every `restore_needed` as known to the program, even one that the program never looks at, or that the library has awaited for itself. On disk, `start_save()` awaits its first step. In memory, it awaits an earlier request.

**Fix.** The outcome carries its era, and tells of it when the program reads its error, by `peek()` too. In C and Fortran that is when a call returns the status. The library reads outcomes
by functions of its own, which tell nothing. That replaces the special case for a save that succeeds, and covers the flush that ends a first restore.

**Cost.** None. `next_sequence()` moves on at the same moment.

**Tests.** `jobs.GoingBackUnawares`.
