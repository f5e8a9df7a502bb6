# A save after going back hides a death

An independent check of the clients found it.

**How it shows.** A model tries a timestep on a copy, goes back, halves the timestep in its state, and saves. A rank has died just before that restore. The job exits with 0, with timesteps of 4, 8 and 4.

**Cause.** `UntoldDeath` excuses a save after a restore that changed no byte. It does so even if the program has changed the state since.

**Fix.** The save's first step compares which parts the ranks have changed since the restore. If those differ, the death is told. To excuse only an unchanged state would be exact,
but fails programs that [hear of a death from outside](two-places-pass-for-one.md), restore, and save their next step.

**Test.** `GoingBackToSave.keeps_ranks_alike_if_the_restore_undoes_nothing`.
