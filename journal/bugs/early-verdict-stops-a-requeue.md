# One machine's early verdict could stop a later requeue

**Found by** an independent check of the operator's tools, by reading. It was shown only with a stand-in for `srun` that leaves the verdicts.

**Cause.** `tools/gridcast-resume.sbatch` let a 1 outrank a 69, however much older it was.

**Fix.** The newer of the two counts. But a run that has finished, and whose rank then failed, keeps its 1, which a requeue would turn into 0. Launchers leave a file `finished` for that.

**Tests.** `jobs.TheVerdictsOfASlurmJob.*`.

**Cost.** A machine that was cut off, and gives its 69 last, requeues a run that the others have just given up.
