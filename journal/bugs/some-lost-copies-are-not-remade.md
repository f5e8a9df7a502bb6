# Some lost copies are not remade

**Found by** an independent check of the remaking of copies. It is open.

**How it showed.** A second loss, 5 to 15 s after the first, gave `state_lost` in three ways: a second row of a torus that waits for its first, rank 0's keeper in a job with standard input, and any keeper once a rank has ended without `finish()`.

**Causes**, by reading. [The checks](../measurements/checks-of-0-5-0.md) have all three. No fix has been tried.

**Tests.** The three marked ones of `ACheckpoint` in `tests/jobs/spares/late_copies_test.py`.
