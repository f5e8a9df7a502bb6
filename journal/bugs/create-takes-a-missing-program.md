# `create` took a program that does not exist

**Found by** [following the manual](../measurements/following-the-manual.md). The mistyped command was recorded, so the right one was refused afterwards.

**Cause.** Only a launcher looked for the program.

**Fix.** `create` looks too, before it writes anything.

`--checkpoints disk` with no folder is still left to the ranks, whose `join()` names the missing setting at once. A wrapper or the program may give the folder, and the launcher cannot know that.

**Test.** `jobs.TheExitCode.of_create_is_2_for_a_program_that_does_not_exist`.
