# A wrong key is not named, nor is a huge file

**Open.** `AMistake` in `tests/jobs/what_tools_say_test.py` shows both.

An independent check of bad input found them. With `--standby`, a machine that has another key says only that the others have not come.
A data file of 64 GB that is given as settings or a workload is read whole, and gives `std::bad_alloc`.

By reading, the roster drops refusals. `os::read_text()` applies its limit, and its test for text, only to streams.
