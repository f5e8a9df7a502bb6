# Monitoring shows a stalled run as healthy, and a stuck batch as new

**Open.** `Monitoring` in `tests/jobs/what_tools_say_test.py` shows both.

An independent check of the operator's tools found them. While a named run waits for machines, `status --prometheus` fails, so the manual's line keeps
the last good file. And `status` says that a batch has run for 0 us, however long a rank has hung in it.

By reading, the wait is an exception in `settings_told()`, where it should be a state that every format prints. `CommState::status()` sets `running_for` only for a call outside a batch.
