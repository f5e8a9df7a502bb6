# The new commands for `--prepare` mistook some files and edits

**Found by.** An independent check of the rewritten commands, on the real models, before any release had them.

| how it showed | cause | fix |
| --- | --- | --- |
| A snapshot of the restart's step was deleted. | Diagnostics write it one step later, so it passed for the state that MITgcm writes as it starts. | Diagnostics' files are left alone. |
| A forcing file that the user had added was deleted. | Each new file with a later step in its name passed for output. | Later output is left for the model to overwrite, and nothing that was set aside is deleted. |
| A mean that was lengthened in `data.diagnostics` covered part of its period. | Only an edit of `data` was checked. | Each attempt is checked. |
| After an edit of `NHIS`, ROMS wrote over earlier history. | It finds its place by that period. | Such edits are refused. |
| A raised end was refused. | A restart after a mean's last end was allowed, and the new end gave it another. | Only a mean that the run never writes is exempt. |
| An edit of the kept input was ignored. | Nothing read it. | It is refused, with the step to take. |

**Tests.** In `jobs.MitgcmsInputAndFiles`: `a_snapshot_that_the_restarts_first_step_writes_is_kept`, `files_of_others_stay_*`, `a_mean_is_never_cut_in_two`, `the_end_may_be_raised_*` and `an_edit_of_the_kept_copy_*`. And `jobs.RomssInputAndFiles.an_edit_may_move_the_end_but_not_the_start`.

**Cost.** `set-aside/` stays after the finish. A fault in a mean's last, unfinished period goes back to its start.
