# A huge file gave only `std::bad_alloc`

An independent check of bad input found it. A data file of 64 GB that was given as settings, hosts, a workload or a result was read whole.

`os::read_text()` applied its limit of 256 MiB only to streams. It now refuses a larger file by name, before reading it. A long benchmark's result may be larger than that, so
`gridcast report` parses it as it reads, and stops at the first byte that is not JSON.

`AMistake` in `tests/jobs/reports/what_tools_say_test.py` shows it.
