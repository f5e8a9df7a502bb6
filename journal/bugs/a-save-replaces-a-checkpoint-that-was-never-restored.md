# After a refused restore, a save replaced the confirmed checkpoint

**Found by** an independent check of checkpoints on disk.

**How it showed.** A restore was refused, the program called `start_over()`, and step 500 on disk became step 0. There were three ways there:
a disk that was full as the job began; a state of another size, on machines that had swapped disks; and a later restore whose files were away.

**Cause.** "The run is open" stood for "the job has restored". But the run is opened before its record is written, and before a part that another
rank has found is compared with the state. And it stays open after any later refusal.

**Fix.** Each rank knows whether it may replace the checkpoint. A restore gives that right if it succeeds or finds nothing, and a refusal takes it away.
A new process has none. The ranks compare it in the poll with which every save and flush begins, and one gate refuses all if any lacks it.

Looking for the same mistake found a fourth way. If the `confirmed-` files were away too, a later restore gave `no_checkpoint`, and the documented loop
began afresh. A job now refuses disks that lack the last record which it has confirmed itself.

**Not done.** A full disk need not refuse a restore at all. It still does, and a second `restore()` succeeds.

**Tests.** `ARefusedRestore.*` in `tests/storage`. `disks.pml` catches the planted bug `refused-restore-may-save`.

**Cost.** Two more words in the poll. A program that has a restore refused, and then saves, must now restore first.
