# A machine that came back with a wrong setting could not be brought back by the right command

**How it showed.** An independent tester brought a machine back without one of the job's flags, and its ranks were refused. The right command then exited with 0, saying that the earlier launcher had
restarted them. That had the wrong settings, so they failed again.

**Cause.** A command that is run again was always handed to the launcher that was still there.

**Fix.** A launcher that came back, and of whose ranks some have ended and none has joined, leaves as if interrupted, and the new command takes its place. That covers a wrong variable, file or library too.
Any other launcher has settings that are known to fit the job. It restarts its nodes with those, and the new command now says so.

**Test.** `jobs.ComingBack.the_right_command_takes_the_place_of_one_with_a_wrong_setting`.

An independent tester ran the right command 0.2 s and 3 s after the wrong one, and all ranks finished, 3 times of 3. A second copy of a right command was still refused, and did no harm.
