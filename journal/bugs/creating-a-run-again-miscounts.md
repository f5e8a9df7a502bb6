# `create --from-checkpoint` took another grid, and counted as an attempt in vain

[A check that followed the manual](../measurements/following-the-manual.md) found both. With another grid, only the restore under `resume` was refused.
With the same one, `resume` backed off for 1 s.

**Cause.** `create` never read the checkpoint's record. And it claims an attempt, which confirms nothing.

**Fix.** `create` asks `storage::misfit()`, as a restore does, before it changes anything. `resume` counts from the attempt that `create` claimed, which it knows by a
record that names no machines. The first real attempt replaces that record, so if every `resume` is started again before a checkpoint, the count is the old one.

**Tests.** `jobs.ANamedRunThatIsCreatedAgain.*`.
