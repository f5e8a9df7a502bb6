# A call ran the plan of other counts

**Found by** an independent check of the core, with no fault. On two ranks, a scatter with uneven counts inside a batch, and one with nearby counts outside,
succeeded with part of the output unwritten, or aborted.

**Cause.** A node kept its programs by a hash of the call alone. The hash added 1 to XXH3's seed for a batch. XXH3 only XORs a short input with its seed, so
counts of (1000, 2000) outside had the key of (1001, 2001) inside. The same hash was the call's fingerprint.

**Fix.** No cache is keyed by a hash now:

| cache | was keyed by | now compares |
| --- | --- | --- |
| A node's programs | the call's hash, plus its trades' | the whole `Problem`, which is all that the planner is given |
| An exchange's routes | the trades' hash | the trades, whose `hash` and `seal()` are gone |
| `KnownRoutes` | a hash of the flows, plus 1 for borrowing | their encoding |

Hashes that ranks compare with each other all go through `base::checksum_of_numbers`, which has no seed: a call's fingerprint, a batch's chain, a subgroup's number, a census's
claims and a plan's common hash. A checkpoint's step still names its pattern by a hash, but a name that stands for other messages is refused.

**Test.** `jobs.SimilarCalls` makes 1,500 calls in each of four jobs, each a small change of a recent one. All four failed before the fix: one with wrong values, and three by an abort.

**Cost.** Fingerprints changed, and so the protocol. A node keeps the blocks or trades of its 32 latest programs.
