# Going back failed on every machine at once

**Found by** an independent check of going back, backups and archives.

**How it showed.** A parallel shell gave the command to eight machines that share a folder. All could give 2, which the
manual read as "repeat it without the source". A full disk did the same.

**Cause.** Each command claimed the next attempt, and so fenced the others off. And every failure had the code of a disk
that lacks the checkpoint.

**Fix.** Commands that say the same share one claim, and one that is overtaken begins again. A disk that lacks the
checkpoint records the request and gives 0. A disk that fails gives 1. A command without a source leaves a request as it
is.

**Test.** `jobs.ARequestToGoBack.on_a_shared_folder_takes_all_machines_commands_at_once`, and
`jobs.ASmallDisk.that_is_full_fails_a_request_to_go_back_with_another_code_than_bad_input`.

**Cost.** A mistyped name shows only at the `resume`, unless the run has one machine.
