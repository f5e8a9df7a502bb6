# Overriding a program's `job-name` mixed two programs' sums

**How it showed.** An independent tester ran two programs in turn under one `gridcast run`, each with a `job-name` of its own, or a key. Rank 0 left the first early. Its second program was admitted to the others' first,
as a restarted node, and inputs of 1 and 100 gave the successful sum 103.

**Cause.** [An earlier fix](programs-own-job-name-blinds-the-launcher.md) replaced both settings with the launcher's.

**Fix.** That fix is undone.

**Tests.** `jobs.ProgramsInTurn.are_kept_apart_by_their_own_job_names` and `and_by_their_own_keys` sum to 103 with it.

**Cost.** The earlier bug is open again. It gave no wrong answer.
