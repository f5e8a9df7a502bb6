# A job deletes a user's files whose names are like stamps

**Fixed.** `jobs.OtherNamesInTheFolder` shows it.

An independent check of the operator's tools found it. A folder `checkpoint-01-09-2027` beside the checkpoints was deleted with all that it held, and
`checkpoint-2027-01-09` had a new run refused. The format says that other names are left alone.

By reading, `stamp_in()` takes any three numbers for a stamp, and not only the text that `name_of()` writes.

**Fix.** A name is ours only if `name_of()` spells it so, with an ending that its kind may have. That costs nothing. One older test had made up a short name for a checkpoint, and now spells it in full.
