# A rank that had left failed a split communicator's calls for ever

**How it showed.** One rank returned from its program, while the others went on calling on a duplicate of the world. Each of those calls gave `mismatch`, without end.

**Cause.** A leaver's node stays until the others have left too, or until their call on the world has failed against its `leave`. A failure on any other communicator did not count.

**Fix.** The node goes after a `mismatch` on any communicator that one of its leavers is a member of (`CommTable::on_outcome`). The others then get `membership_changed`, and go on without it.

**Tests.** `engine.ALeaver.IsGone*` fails without the fix. `KeepsItsNode*` guards the node's other ranks against a `mismatch` that the leaver has no part in.

**Cost.** As on the world, the node's other ranks go with it.
