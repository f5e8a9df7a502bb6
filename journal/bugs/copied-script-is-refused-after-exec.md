# A script that its wrapper copies is refused after `exec`

**Found by** an independent check of the comparison of modules and tables.

**How it showed.** Each rank ran `sh -c 'cp ... model.py; exec python3 model.py'`. All were refused as different builds, and told to import `gridcast` first, which they did. It used to run, and does without `exec`.

**Cause.** `_read_afterwards()` distrusts a file that is newer than the process, the main script too, and `exec` keeps a process's start time.

**Fix.** A script is still running as it imports `gridcast`, so its code is at hand. A newer file is trusted if it compiles to that code.

A copied module whose import has ended before `gridcast`'s was [mended later](../decisions/a-sites-own-faults.md).

**Test.** `jobs.ComparedModules.a_wrapper_may_copy_the_script_and_exec_it`.
