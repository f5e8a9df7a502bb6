# A benchmark that goes on from disk reports falsely

**Open.** `ABenchmarkThatGoesOnFromDisk` in `tests/jobs/bench_inputs_test.py` shows all three.

An independent check of the operator's tools found them. The causes were read.

| what happens | cause |
| --- | --- |
| `--timestep-log` lacks the timestep in which it stopped at a checkpoint. | The save exits before the timestep is reported. |
| The report gives a fault or a cause to the wrong timestep. | `report/page.cpp` uses a timestep's number as an index. |
| A folder of another `--seed` gives "wrong results". | The state is checked against the new seed, and does not say whose it is. |
