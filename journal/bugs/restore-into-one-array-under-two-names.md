# A restore writes two parts into one array

**Found by** an independent check of the clients. A leapfrog began with `before = now`. A spare restored into that state, the last part won, and the energy was 38.09 for 34.85.

**Cause.** Only the parts' names had to differ.

**Fix.** Every call that takes a state refuses parts that overlap, and so does `StoredCheckpoint::read()`. Refusing only where the saved bytes differ would show the mistake at the first fault.
A save must refuse too: a restore into separate arrays would part what the saved run had joined.

A failure can also come in mid-step, between `state["before"] = now` and the line that parts the two. A refusal there would end the job for one fault, so Python's `survive()` first gives one name a copy.
The array stays with the name that had it when `work` began, since the program may hold it elsewhere. A state that a function makes anew cannot be mended so, and is refused.

**Cost.** A state that names some bytes twice for good was right, and is now refused. It looks the same as the leapfrog's first state.

**Test.** `jobs.PartsThatOverlap.*`. All three failed without the fix.
