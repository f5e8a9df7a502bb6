# A wrong key is not named

**Open.** `AMistake` in `tests/jobs/what_tools_say_test.py` shows it.

An independent check of bad input found it. With `--standby`, a machine that has another key says only that the others have not come.

By reading, the roster drops refusals.
