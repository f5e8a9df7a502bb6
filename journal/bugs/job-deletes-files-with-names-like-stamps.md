# A job deletes a user's files whose names are like stamps

**Open.** `jobs.OtherNamesInTheFolder` shows it.

An independent check of the operator's tools found it. A folder `checkpoint-01-09-2027` beside the checkpoints was deleted with all that it held, and
`checkpoint-2027-01-09` had a new run refused. The format says that other names are left alone.

By reading, `stamp_in()` takes any three numbers for a stamp, and not only the text that `name_of()` writes.
