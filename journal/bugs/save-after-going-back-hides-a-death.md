# A save after going back hides a death

**Open.** An independent check of the clients found it.

**How it shows.** A model tries a timestep on a copy, goes back, halves the timestep in its state, and saves. A rank has died just before that restore. The job exits with 0, with timesteps of 4, 8 and 4.

**Cause.** By reading: `UntoldDeath` excuses a save after a restore that changed no byte. It does so even if the program has changed the state since.

**Test.** `GoingBackToSave.keeps_ranks_alike_if_the_restore_undoes_nothing` is expected to fail.
