# Custom operations whose tables differ pass for one

**Found by** a reading of the manual, which gives it as a rule.

**How it showed.** Two ranks summed ones with one function, capped by a table that held 1 on one rank and 2 on the other. The call succeeded, with some elements 1 and some 2. Calls that disagree in their operation should fail.

**Cause.** An operation is known only by its place in the program, or its signature.

**Fix.** None yet. `custom()` copies a table, so it could take a checksum of it. It cannot see what a function borrows, or that a signature is untrue.

**Test.** `jobs.UnnoticedMistakes.operations_whose_tables_differ_mismatch`, a known issue.
