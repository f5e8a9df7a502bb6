# MITgcm went on from a start that it had overwritten

**Found by.** An independent check of the launcher.

**How it showed.** A run began from `ckptA`, and after one death read a later state as that of its first step.

**Cause.** The model overwrites `ckptA` in place. With no set that the command took for whole, `data` still named it.

**Fix.** The start is copied before the first attempt, and put back whenever an attempt begins from the first step. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.MitgcmsInputAndFiles.a_start_that_the_model_has_half_overwritten_is_put_back`.

**Cost.** One copy of the starting pickups, within `start-timeout`.
