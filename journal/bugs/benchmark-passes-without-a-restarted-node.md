# The benchmark passed though a restarted or evicted node could not join

## How it showed

It was found by reading. With a restarted node that could not listen, `bench` printed a notice and exited with
0.

## Cause

A `JoinError` was always a notice, since faults may well have cut the node off.

## Fix

While the job runs it is a problem, after a restart or an eviction alike, if the node had a link to a live one, and no fault was
upon that link, nor either node paused, during the last `start-timeout`. The node's own machine judges that, and tells the others. A node that is
still within its `start-timeout` when the job ends is no problem.

The first fix left out a failed `rejoin()`, and let any fault that had ever struck the link or either node excuse it. So a node that a pause
had got evicted could never have been blamed.

## Test

`tests/jobs/endings/launcher_endings_test.py`: `BenchmarkWithANodeThatCannotReturn`.

An independent check read that a machine which came back did not count the faults that it had missed, and
would have blamed a node that they cut off. It now counts them; no test shows that.

`it_fails_if_the_node_was_evicted_and_not_restarted` and `it_fails_though_the_node_and_its_links_had_faults_that_are_over` failed with the first fix.

A later independent check found that the second fix failed a sound run: an evicted node that woke after the job's end could report before its launcher had heard of that end.
A node that is told that the job has ended is now never a problem (`it_is_no_problem_if_the_node_hears_of_the_jobs_end_before_its_launcher`, which failed before). Of 40
simulated runs under random faults none failed. With a `start-timeout` of 5 s, under their longest pause, three did, where two had before.

## Cost

A rank's report has one more field. A run also fails if a fault elsewhere in the grid, or one of the real network, keeps a node out for
all of `start-timeout`: it has then lost a node that the workload meant it to have.
