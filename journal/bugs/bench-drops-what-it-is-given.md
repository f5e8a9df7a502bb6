# A fault's `duration`, and half of a settings file, were dropped

An independent check of the operator's tools found them. A cut with a `duration` lasted for ever. `bench` ignored `spares` and `ranks_per_node` in a settings file, though the workload had neither.

`read_fault()` took a `duration` for every kind. `grid_settings()` gave defaults that were merged in as if they were flags, and so outranked the file.

Now `TomlTable::takes()` refuses a key that is only for other kinds: `duration`, `period`, `share`, `disk` and `one_way` of a fault, and `peers`, `root`, `reduce`, `time` and `bytes` of a step.
A step's `skew`, `type` and `in_place` are still taken everywhere. Only the keys that `[grid]` has now outrank a variable or the settings file, and a notice says so.

`WhatABenchmarkIsGiven` in `tests/jobs/reports/bench_inputs_test.py` shows both.
