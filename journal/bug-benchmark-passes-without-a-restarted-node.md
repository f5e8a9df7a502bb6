# The benchmark passed though a restarted node could not join

## How it showed

It was found by reading. With a restarted node that could not listen, `bench` printed a notice and exited with
0.

## Cause

A `JoinError` was always a notice, since faults may well have cut the node off.

## Fix

While the job runs it is a problem, if the node has a link that no fault ever struck, to a live node that was
never paused. The node's own machine judges that, and tells the others. A node that is still within its
`start-timeout` when the job ends is no problem, nor is a failed `rejoin()`, which a real network may explain.

## Test

`tests/jobs/launcher_endings_test.py`: `BenchmarkWithANodeThatCannotReturn`.

An independent check read that a machine which came back did not count the faults that it had missed, and
would have blamed a node that they cut off. It now counts them; no test shows that.

That a failed `rejoin()` still passes is a known issue, which `it_fails_if_the_node_was_evicted_and_not_restarted` shows. The rule above would
blame it wrongly where a pause of some other node outlasts `start-timeout`, as it does a restarted one.

## Cost

A rank's report has one more field.
