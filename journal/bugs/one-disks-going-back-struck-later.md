# One disk's going back struck after a later power cut

**Found by** an independent check of going back, backups and archives.

**How it showed.** The command was given without stopping the run, and only a machine that was away took it. The run
confirmed 40 more steps. After a power cut it restored step 0, and deleted step 52.

**Cause.** The forged stamp came after every call of the live attempt.

**Fix.** [Going back is a request](../decisions/going-back-is-a-request.md). One on a few disks that lack the newest
record is void, and that machine says so.

**Test.** `jobs.ARequestToGoBack.that_one_disk_took_while_the_run_went_on_is_void`.

**Cost.** If the run has recorded nothing since, such a request stands, and the next `resume` refuses until the operator
decides.
