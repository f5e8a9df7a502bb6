# A punctual leader was blamed for a deadline

**How it showed.** In an independent check on a busy host, a node's leader was named as late for a deadline of 60 ms.
Its `start()` had returned 27 ms after the first call, and before three other ranks had called.

**Cause.** Its call was stamped when the node's thread got to it. That thread also took the leader's calls before it
read its links, so a call could miss a survey that came after it.

**Fix.** A leader stamps its calls as it makes them, and the node takes them after it has read its links
(`runtime/leader_commands.hpp`).

**Test.** `jobs.LostPartner.a_punctual_leader_is_not_blamed_for_its_own_pause`, which fails without the fix.
A later independent check only read the fix, and found nothing.

**Cost.** One more lock for each command, and for each time that a node wakes.
