# A machine with only dead nodes ended a failed job with another exit code

**How it showed.** An independent tester declared all nodes of one machine dead, and had a rank return 7. That machine's launcher printed a file system error and exited with 1, and the others with 7 (3 of 3).

**Cause.** The state folder was made only by way of a node's, and telling the job's story threw where there was none. With `--state`, the file that leads `status` and `stop` to the job was missing too.

**Fix.** The folder is made and checked on such a machine as well. A story that cannot be read no longer changes the exit code.

**Tests.** The three of `jobs.OnlyDeadNodes`.

**Cost.** Such a machine now refuses a bad `--state`, as the others do.
