# A skipped call matches one outside the batch

**Found by** an independent check of the changes to the client.

**How it showed.** A death failed a batch of the world, and one rank skipped a sum along its row. The row then counted its cells, outside any batch. That rank got 2001 for 3, and the row stayed one call apart. `b901ad5f` does the same.

**Cause.** Only a call inside a batch is preceded by the barriers of `client/inner_calls.hpp`. One outside takes the number that its rank has skipped.

**Fix.** An inner call's signature has a mark, so it matches no call outside, and such a number can only fail. The agreed failure says whose it is (`engine/skipped_calls.hpp`).
If it is the inner call's, the skipper's node moves all of that rank's queued calls on by one. Otherwise, as for a change of members, the skipper's next call takes it. The others' next call outside waits for a recovery to show that, and then gets it again, with its number.

| tried or weighed | verdict |
| --- | --- |
| Barriers before calls outside too | A rank that returns cannot know that they are due, and they would change `successes()` where no batch has used the communicator. |
| The library issues the failed call again | Built first. It could move no call that had another behind it, no batch and no split. And a rank that alone got `membership_changed` stayed a call apart unless it repeated that call. The manual had these as rules. |
| Pass over a change of members too, and keep it due | Nobody knows yet whether a slow rank's inner call will take that number. So it would have to hold after every failed batch, and the failure would wait for all members' calls. |
| Give the change again without asking the others | Built. It failed a correct Fortran test, in which no rank had skipped. |

**Cost.** A call that some members make inside a batch, and others outside, gives `mismatch`. After an inner call's `membership_changed`, going on outside costs a recovery and 0.3 s. Each communicator's report has three more fields.

**Test.** `jobs.BesideAFailedBatch.*` and `engine.InnerCalls.*`.
