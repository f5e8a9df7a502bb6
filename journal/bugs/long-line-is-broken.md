# A line of over 16 MiB was broken in silence

**How it showed.** An independent tester had a rank print one line of 22 MB. It came out with a newline at an arbitrary byte, even with `--no-labels`, and the job exited with 0.

**Cause.** The launcher holds 16 MiB of an unfinished line at most, and passed that on as a whole line.

**Fix.** It passes it on as a piece, and the rest follows with no newline or label between. If another rank's line comes meanwhile, the long one must still be broken: to hold either back takes
memory without bound, and to make the other rank wait can hang the job. The launcher then says so. Where standard output and error are one file, a line of the other stream can land inside it.

**Test.** `jobs.Readers.a_line_that_is_too_long_to_hold_is_printed_whole` fails without the fix, and so does `another_ranks_line_does_not_become_part_of_it`.

**Cost.** None.

**Checked.** An independent tester compared lines of 16 MiB less a byte up to 50 MB on both streams, with and without a last newline. None was changed. Three ranks that wrote 40 MB at once lost no byte, and each kept its label.
