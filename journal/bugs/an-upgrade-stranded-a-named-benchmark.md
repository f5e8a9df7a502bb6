# An upgrade stranded a named benchmark

**Found by** an independent check of going back, backups and archives.

**How it showed.** `bench --resume` said that a run of either earlier release had another command.

**Cause.** The record has the encoded script among the program's words, and the script had gained fields.

**Fix.** A script that uses none of those is also encoded as it was then, and a record with that line fits. The next
attempt writes today's.

**Test.** `bench.ANamedBenchmark.*`, which has the lines that `05d548f0` and `601d2a44` wrote. So the next new field
fails a test.

**Cost.** 45 lines that spell the earlier form.
