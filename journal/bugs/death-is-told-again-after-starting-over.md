# A death is told again after the ranks have started over

Open. It showed when a test of `Checkpoints` got its first workload back.

**How it shows.** A rank and its copy are lost. The survivors restore before any call has told them, and get `no_checkpoint`. Further calls give `restore_needed`, and `start_over()` succeeds.
The next call gives `restore_needed` once more, on all nine ranks. With a barrier before the restore, it succeeds.

**Cause.** By reading, `UntoldDeath` stays `hidden` when the restore fails, and no later call that tells of the death clears that. So `start_over()` makes it `due`.

**Not tried.** An ordinary call after a restore that has failed could clear it. One on another thread during the restore must not.

**Test.** `jobs.StartingOverUnasked.tells_of_the_death_only_once` is expected to fail.
