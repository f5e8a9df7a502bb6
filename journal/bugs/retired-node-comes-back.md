# A retired node comes back after its machine rejoins

**Open.** `tests/jobs/retired_nodes_test.py` shows it.

An independent check of the launcher found it. A retired node ran again, and took its ranks back, after its machine had been cut off and had rejoined
the same attempt. So it did after `--rejoin` was run for another node that had crashed.

By reading, a new launcher starts all its nodes, and only replaces the list of retired ones that it hears from its former self.
`LocalProcesses::restart_the_ended()` does not look at that list either.
