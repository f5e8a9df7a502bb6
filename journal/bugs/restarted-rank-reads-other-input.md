# A restarted rank 0 reads other input

**Found by** an independent check of the known limits. The last MiB of a 20 MiB input was rewritten, rank 0 died, and the job gave 0 with another result.

**Cause.** Launchers compared a file's size and first 16 MiB, and a pipe's first 4 KiB.

**Fix.** What is known of the input now has a length and a checksum: of all of a file, or of all that rank 0 has been offered of a pipe. Launchers tell each other, and a named run's mark keeps it.
A pipe cannot be compared before it is read, so rank 0 gets nothing of a new one until that much has come and matched. Beyond the 64 MiB that a launcher keeps, only the end is held back.

**What is left.** Of a pipe, what rank 0 read in the last moment before its machine was lost may not have been told. A program that computes while it reads over 64 MiB of a pipe may do so from other data, until the job ends with 1.

**Cost.** Each launcher reads a file once as it starts, and again before a restart if its change time has moved. While rank 0 reads a pipe, the mark is written anew up to once a tick.

**Test.** `jobs.ALongInput.*`.
