# A process starts with its rank's input

**Problem.** A spare had [a copy of rank 0's input](a-spare-has-a-copy-of-the-input.md), and the launcher guessed whether it had read any. A mapping could be hidden and a size left no trace, so a spare could become rank 1 with rank 0's bytes in it.

**Rule.** A process only ever holds a rank whose input it was started with. Spares start with none. If `join()` gives a process a rank of the other kind, that process only hosts the node, and the launcher starts the command a second time with the right input (`bootstrap/input_note.hpp`).

Only the last of these was built. The others were weighed by reading.

| design | verdict |
| --- | --- |
| Restart the node with the input | It is a second death. On a 2x2 mesh the survivors then have no way to each other, the node loses its records for a replay, and with two spares the rank goes to the other one, which lacks the input too. |
| Keep the old node up until the new one has joined | Two processes would be one node, with one address and one vote. That changes the agreement. |
| Start a twin of each spare at the outset, with the input | It needs a copy of a pipe for each, doubles every spare's memory, and runs rank 0's early code many times in a job with no fault. |
| A second process attaches as a local rank | Chosen. The node keeps its links, votes and records, so no map changes, and rank 0 is replayed as before. |

No node's right to hold a rank changed, so `holders.pml` is as it was. The exchange of notes between a process and its launcher has no model.

**A wrong guess.** The earlier entry says that the runtime assumes throughout that a node's first rank is in its own process. It did so in six places, and the engine in none. `src/` has 314 new lines, and 441 fewer old ones.

**What needed care.**

- The kind of input is a variable and not a note, since a script's programs inherit the two together. So a note that a full disk loses can hold a takeover up, but cannot give a wrong input.
- The first process does not exit, even once its node has ended. Its script would go on beside the second's, under the same number. The launcher kills it when the second ends.
- The second script starts at the top. Its joins before the one that got the rank end as an unneeded spare's do.
- A file is opened anew for it. A paused rank 0 on the same machine would otherwise share its offset.

**Cost.** From the kill of rank 0 until the newcomer's `join()` has returned, on a 2x2 grid with a file as input, on a machine with a load of about 35. Three runs of the old build, and then three of the new:

| program | with copies | with a second process |
| --- | --- | --- |
| C++ | 57, 19 and 60 ms | 39, 37 and 39 ms |
| Python with NumPy | 50, 62 and 52 ms | 221, 226 and 221 ms |

The node holds twice whatever the program takes before `join()`. Rank 0's buffers then cross shared memory as any local rank's do, even once it is home again. That was not timed.

**One job is lost that survived before.** If a Python script is edited while a job with input runs, and rank 0 then dies, the second process has other code and is refused. The spare used to have the old script loaded.
A replaced binary is no trouble, since the launcher holds the old one open. Only the twins above, or a launcher that keeps scripts too, would mend this (`jobs.ASecondProcess.runs_the_script_that_the_job_began_with`).

**Tests.** `jobs.ASecondProcess`, `jobs.RankZeroWithInput` and `jobs.ASpareThatReadsEarly`.

A throwaway build also gave a second process to every newcomer's first rank, and ran the tests of replay, spares, moves, messages and stops. Of 165 that ended in the time allowed, 9 failed.
Seven seem to have tripped over a warning about that build's own variable, as when it came before `status --json`, and were not run again on it. In one the script holds back every second start, and in one the spare can write no note, and so waits. None had a wrong result.

## A second look at the edited script

The first process still has the old sources, so Python's start-up hook could serve them to the second. It was not built. The launcher's digest of the command's scripts, the process's of its own script and the modules' would all have to
be told to pass over the file, and those are what keep two versions out of one sum. It would mend Python alone, and not a shell script or a program that one starts. A restarted node is refused for the same edit.
