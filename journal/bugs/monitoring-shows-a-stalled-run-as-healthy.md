# Monitoring showed a stalled run as healthy, and a stuck batch as new

An independent check of the operator's tools found them. While a named run waited for machines, `status --prometheus` failed, so the manual's line kept
the last good file. So it did after a job's death. And `status` said that a batch had run for 0 us, however long a rank had hung in it.

A job that did not answer was an exception. Now the metrics say `gridcast_job_up 0` whatever the reason, as other exporters do, and the JSON gives the reason.
`CommState::status()` took a call's age only from its attempt. A call in a batch has none, nor has one that waits for another rank of its node. Those now count from when they were first in their queue.

`Monitoring` in `tests/jobs/reports/what_tools_say_test.py` shows both.
