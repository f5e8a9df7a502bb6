# Ranks that leave let their splits lapse

**Found by** an independent check of the changes to the client.

**How it showed.** A program reopened its rows or else split, and saved after its last timestep. A rank died after the last call. The newcomer found no rows, split alone, and got `mismatch`.

**Cause.** A rank leaves by destroying its communicators. So in the restore all claimed to have dropped the split, and `Names::settle()` let it lapse. But they cannot split again.

**Fix.** A rank that is leaving claims to hold what it has dropped.

**Test.** `jobs.RepeatedLastCalls.serve_a_program_that_just_ends_with_its_rows`.
