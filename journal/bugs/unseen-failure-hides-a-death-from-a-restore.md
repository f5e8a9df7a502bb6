# An unseen failure hides a death from a restore that goes back

Open. An independent check of [the fix for going back](going-back-hides-a-death.md) found it.

**How it shows.** A rank dies. The others call `start_save()`, or drop a batch whose call they have not checked. Then they `restore()` to go back and halve their timestep. That succeeds, and the newcomer goes on from its first restore with the whole timestep. A sum of 2.5 succeeds, where 2 is due.

**Cause.** By reading, `Session::await()` counts every `restore_needed` as known to the program, even one that the program never looks at, or that the library has awaited for itself. On disk, `start_save()` awaits its first step. In memory, it awaits an earlier request.

**Tests.** Two of `jobs.GoingBackUnawares` are expected to fail.
