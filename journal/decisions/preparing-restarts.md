# Preparing a model's restarts without a guess

The first commands for `--prepare` edited the user's only input with patterns, and took whatever they did not understand for a broken file. Independent checks found 18 bugs in 330 lines, ten of them wrong answers.
They were written again on the seven rules at the head of `tools/gridcast_prepare/attempt.py`. Each assumption was checked against MITgcm's and ROMS's sources, whose files the comments name.

## Where an attempt's files lie

| option | verdict |
| --- | --- |
| A working folder for each attempt | Not built. It moves the user's output, breaks `../input`, and leaves ROMS's one history in pieces. It would not fence absolute paths either. |
| The user's folder, with a record beside the input | Chosen. The record is one file at the top, with the user's input in it, so a copy of the folder's files can go on. |

## Whose file is it

Times and inode numbers do not outlast a copy of the folder. So the record has the names that were there before the run, and digests of those `.meta` files and logs that the model may overwrite.
If the model writes a `.meta` with the very bytes that it had, the set passes for another's. That costs one interval, and never an answer.

## Edits

Refusing every edit was simplest, but users stop a run to change a viscosity or its end. Undoing our own edits in an edited file needs a merge. Neither was needed: an edited file means what the model would make of it,
so it becomes the base of later inputs, provided that its start is the first one or the current one.

After the finish, the input is left as the last attempt had it. A new run could put the user's own back by itself, but nothing says which of the two starts the user means.

## Parsers

Debian has no reader of Fortran namelists for Python, and `f90nml` writes a file anew and knows neither `#` nor the limit of 200 columns. So there is a tokenizer of 60 lines. netCDF files are read by `ncdump`, which works with any Python.
Of 46 variants of `data` and `roms.in`, 41 gave the clean result. The rest were refused: empty, with bare carriage returns, or with colour codes. The models cannot read those either.

## Which of ROMS's two netCDF-4 records is whole

HDF5 may write a large field at once and the record's time only at the sync. So the older label may be half overwritten, or the newer one half flushed. But ROMS syncs its history before it begins a restart record of the same step.
If the history has passed the newer record, that is whole. If it has not, the older is untouched. A file under 1 MiB stays in the cache until the sync, which writes the time first, as a classic file does. That last point was reasoned, and not traced.
Turning `LcycleRST` off from the start lost, since it changes the user's input and fills the disk, and the format shows only once the model has written.

## A history that starts after `DSTART`

Cutting the file back and letting ROMS append would work. It was not built, since netCDF-4 has to be copied twice for that, and a history may have hundreds of gigabytes. Moving `DSTART` would change ramps and step numbers. So it is refused.
Means are cut back, since ROMS's own cases need that.

## The end

| option | verdict |
| --- | --- |
| Watch the ranks' output for `ABNORMAL END` | It knows only the failures that someone has listed. |
| Run `--prepare` once more | A user's own command would edit the input, or copy files, after the finish. |
| Let a further attempt decide | It needs all machines again, and a new way for launchers to agree on a finish. |
| The command names a check, and rank 0's exit waits for it | Chosen. To the rest of the launcher, rank 0 is slow and then succeeds or fails. |

## Wrong guesses

- That a restart leaves earlier output alone. MITgcm writes its state at its first step, over that step's snapshots. ROMS writes that step's history record again, with another `w`.
- That a kill between two moves is harmless. A `.data` without its `.meta` passed for another's file, until the `.meta` moved last.
