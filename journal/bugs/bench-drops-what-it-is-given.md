# A fault's `duration`, and half of a settings file, are dropped

**Open.** `WhatABenchmarkIsGiven` in `tests/jobs/bench_inputs_test.py` shows both.

An independent check of the operator's tools found them. A cut with a `duration` lasted for ever. `bench` ignored `spares` and `ranks_per_node` in a settings file, though the workload had neither.

By reading, `read_fault()` takes a `duration` for every kind. `grid_settings()` gives defaults that are merged in as if they were flags, and so outrank the file.
