# A late rank imports another version

**Found by** an independent check of the known limits. `physics.py` was edited after three ranks had imported it, and before the fourth did. The job gave 20,060 for 80, with exit code 0.

**Cause.** Code was compared only in `join()`.

**Fix.** Nodes keep a ledger of first loads, of modules and of libraries. [The decision](../decisions/first-loads.md) has what is left, and the cost.

**Test.** `jobs.AFirstLoad.*`, of which three failed without the fix. Two older tests have their stricter forms back: a restarted rank with a rebuilt library is kept out,
and a newcomer with an edit ends while no survivor does.
