# A retired node came back after its machine rejoined

**How it showed.** An independent check of the launcher found it. A retired node ran again, and took its ranks back, after its machine had been cut off and had rejoined
the same attempt. So it did after `--rejoin` was run for another node that had crashed.

**Cause.** A new launcher started all its nodes, and only replaced the list of retired ones that it heard from its former self.
`LocalProcesses::restart_the_ended()` did not look at that list either.

**Fix.** Both now do. The list names its host, so a standby that takes the place starts every node.

**Test.** `tests/jobs/spares/retired_nodes_test.py`.
