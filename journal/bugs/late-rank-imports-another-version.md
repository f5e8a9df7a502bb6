# A late rank imports another version

**Found by** an independent check of the known limits. `physics.py` was edited after three ranks had imported it, and before the fourth did. The job gave 20,060 for 80, with exit code 0.

**Cause.** Code was compared only in `join()`.

**Fix.** Nodes keep a ledger of first loads, of modules and of libraries. [The decision](../decisions/first-loads.md) has what is left, and the cost.

**Test.** `jobs.AFirstLoad.*`, of which three failed without the fix. Two older tests have their stricter forms back: a restarted rank with a rebuilt library is kept out,
and a newcomer with an edit ends while no survivor does.

## An independent check of the fix

A library's digest was taken from its file, at the rank's next call. If the file was rebuilt in between, a rank with the right build was ended. With no build id, two builds passed for one.
The ledger now goes by what is in memory: the build id, or else the read-only segments. The latter miss a change of initialized data alone.

**Still open.** A library that is closed again before the next call is never seen: `of_a_rebuilt_library_that_is_closed_at_once_gives_no_sum`. Only our own `dlclose()` could catch it. That is not built,
and would not be reached from Python, where this library is loaded after the C library.
