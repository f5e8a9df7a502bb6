# Trouble with a record kills its keeper

**Found by** independent checks of replay and of the known issues.

**How it showed.** With read errors in `TMPDIR`, one death gave `SIGBUS` on every survivor, and the checkpoint was lost. Under `ulimit -v` of 2 GB, an idle spare died of `std::bad_alloc` with no fault.

**Cause.** A record's files were mapped in place of its memory. So a read error was a signal, and files took address space. Nothing looked at the limit, or caught the failure.

**Fix.**

- Files are read with `pread`, and their memory is unmapped. Several results share a file, since each now needs a descriptor. A result waits while any packet still refers to it.
- A record takes at most an eighth of `ulimit -v` or `-d`, since the spare's program needs the rest once it has a rank. It makes no file beyond `ulimit -f`.
- An allocation for a record fails unless 64 MB would be left. Without that, the node's next small allocation was the one that failed.
- A spare or a rank that finds no memory drops its record, and the next death sends all back. So does a survivor that finds none in the steps of a replay.

A spare with no room for even one result still dies. Its plan may need that result for other nodes, and such a process could hold no rank, since each has a buffer of that size.

**Cost.** A recall from a file is a system call for each 32 KiB. A file's space is free only once all its results are, which is at most 64 MB or a sixteenth later.

**Tests.** `jobs.ARecord.*` and `AShelf.SaysSoIfItsFileCannotBeRead`.
