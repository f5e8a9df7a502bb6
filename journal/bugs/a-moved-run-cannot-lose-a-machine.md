# A moved run cannot lose a machine before its first restore

**Found by** an independent check of the fixes to checkpoints on disk.

**How it showed.** A named run was moved by copying, and its next attempt began on all four machines. One was lost while the program started up.
The run then waited for `--lost-disks`, though a machine of spares was free. `b901ad5f` goes on, and so does a run that was not moved.

**Cause.** Folders count as copies until the ranks write a record, though the launchers have claimed all of them together.

**Not fixed.** That claim could end the doubt.

**Test.** `AMachineThatIsLostBeforeTheFirstRestore` in `tests/jobs/moved_runs_test.py` is expected to fail.
