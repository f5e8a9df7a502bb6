# A Slurm job failed though spares had finished it

**Found by** an independent check of the operator's tools.

**How it showed.** `tools/gridcast.sbatch` gave 137 after a lost machine, though `finish()` had succeeded. So jobs that depended on it never ran.

**Cause.** `srun` gives the highest of its tasks' codes. Only the script for named runs knew better.

**Fix.** For `gridcast run`, each task leaves a file that is named by its code. A launcher gives 0 only if the whole job has succeeded, so one 0 decides. Otherwise it is the highest code that no signal can have caused.
Any other command keeps the code of `srun`, since one task of a user's script may fail alone.

**Test.** `jobs.AJobUnderSlurm.that_spares_have_finished_is_completed`.

**Cost.** A shell around each launcher.
