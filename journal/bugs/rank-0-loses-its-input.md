# Rank 0 got an empty or partial input

**How it showed.** An independent check of the launcher had rank 0 add the number on its standard input to each sum. Sums fell from
1003 to 3, and the job exited with 0, once a spare took the rank, or its host got a place for the second time. Under
`gridcast-resume.sbatch` it never had any. That a restart got only the rest of a pipe was known.

**Cause.** The input went only to a process that was started as rank 0. Each launcher noted the offset anew, and nothing kept a pipe's
bytes. Bash gives `/dev/null` to a command with `&`.

**Fix.** The launcher's process owns the input (`launch/input/standard_input.hpp`). It notes a file's offset once, and keeps what was read of
a pipe. A spare asks for the input in `join()`, once it has rank 0. Machines tell each other a checksum of what rank 0 has read, so one
with another input refuses. An empty file in a named run's folder remembers through a power cut that there was any. The script passes its input on.

**Options.**

- To read a pipe ahead, as `ssh` does, is simpler. But `list | while read day; do gridcast run ...; done` would then lose days. So
  the launcher copies by `tee(2)`, and takes only what the rank has read.
- Every spare could start with the whole input, for programs that read before `join()`. But one that then becomes rank 2 has read
  what rank 2 never had. So a spare starts with an empty file, whose time of access shows whether it was read.
- An input that fails when read is no error to `cin >> x`, which takes it for the end. So the rank is refused. But if rank 0 has never
  read any, that would cost a job for an input that was only inherited, so then it gets the failing kind.

**Tests.** `tests/jobs/input/standard_input_test.py`.

**Cost.** Up to 64 MiB in the launcher, and a pipe passes it a page at a time: `head -c 500M /dev/zero | gridcast run -- dd of=/dev/null bs=64k`
gave 245 to 283 MB/s, against 1.6 to 1.9 GB/s, in three alternating runs on a busy machine. A spare that becomes rank 0 waits for the launcher's next tick, if
there is any input. A job whose rank 0 has read its input now ends if that rank comes to a machine without it, even if the program would
not have read it again.

**Without the first host.** A new run may begin without it. If only that has input, no machine can know so, and rank 0 found its input empty. To wait for the host would
hold up every run that has none. So only a read waits, on a pipe where nothing comes. If the host then comes with no input, the pipe is closed. Otherwise the attempt ends.

**Checked.** An independent check of the launcher broke the first fix in six ways (`tests/jobs/input/other_inputs_test.py`). Four are mended:

- Where rank 0 had no input, another machine gave it its own, or its idle pipe. It now gets `/dev/null` there.
- A file that was opened as `/dev/stdin` never counted as read. Any file with bytes now does, so even one that is only inherited is needed on every machine.
- A file that was overwritten was given again. Its first bytes are now checked at each start.
- A pipe whose first bytes were late was refused as another input. The first host now waits for them, but not for ever, since `ssh` gives an idle one.

The other two are [a spare's empty input](spare-keeps-its-empty-input.md) and [refusals that used up `--attempts`](lack-of-input-uses-up-attempts.md).
