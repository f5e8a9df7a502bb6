# Fortran's skip stopped survivors, left a batch open, or gave two outcomes

**Found by** an independent check of the bindings.

| how it showed, inside `world%batch` | cause | fix |
| --- | --- | --- |
| After one death, a sum along the row stopped every survivor. | Only a failure of the batch's own communicator was a reason to skip. | Any collective's failure is. The batch is abandoned with that as its reason. |
| The skip jumped over `row%end_batch()`, so every restore was refused. | The module knew nothing of `begin_batch`. | A body lists the batches that it begins, and a skip abandons them. |
| A rank that called `abandon_batch` got `invalid_argument`, and the others `refused`. | The batch was ended twice. | The body keeps that outcome, and gives it again. |

All three follow from [the same change](fortran-batch-computes-with-a-failed-sum.md). Without checkpoints, a row may hear of a death one batch later than the world. `refused` would then
end a model's loop, so the batch gives `membership_changed`, as [a change that is due](abandoned-batch-hides-a-death.md).

A skip out of `!$omp critical` still leaves its lock held. OpenMP has no call that tells of such a region.

**Cost.** None.

**Tests.** The last five of `SkipsInFortran`.
