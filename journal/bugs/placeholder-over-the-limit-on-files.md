# A placeholder is over the limit on files

An independent check of the launcher found it by reading.

**How it showed.** A job with a spare had 300 MiB of standard input, under a limit of 200 MiB on written files. It ended with `ftruncate: File too large`. `b901ad5f` ran.

**Cause.** A spare's placeholder is given the input's size, which counts as writing.

**Fix.** Such a placeholder stays empty, and the job runs.

**Cost.** That spare is refused if it becomes rank 0, since it may have asked for the size. The real file, open at its end, was rejected: a spare of another rank would get its data through `/dev/stdin`.

**Test.** `jobs.WhatASpareIsGiven.may_be_larger_than_the_limit_on_written_files`.

**Since then** a spare has [a copy of the file](../decisions/a-spare-has-a-copy-of-the-input.md), and no placeholder.
