# `gridcast check` hung if one machine was started again

**How it showed.** An independent tester interrupted the check on one machine of three, and ran it there again. No machine gave a verdict.

**Cause.** The launcher that came back heard of the finished phases before it had probes. Its new ones stayed behind, and never ended.

**Fix.** A launcher that comes back to a check ends it, as `unfinished` on every machine.

**Test.** `jobs.CheckOnSeveralMachines.a_machine_that_is_started_again_ends_it_unfinished`.

**Cost.** The check must be run afresh on all machines.

**Checked.** An independent tester reran the case, and started the first machine again too: all ended `unfinished`. A launcher that was started again before the check began, or a second check straight after a first, was not taken for one that came back.
