# A benchmark that went on from disk reported falsely

An independent check of the operator's tools found these. `ABenchmarkThatGoesOnFromDisk` in `tests/jobs/reports/bench_inputs_test.py` shows all three.

| what happened | cause | fix |
| --- | --- | --- |
| `--timestep-log` lacked the timestep in which it stopped at a checkpoint. | The save exited before the timestep was reported. | The rank reports it from `before_stop()`. |
| The report gave a fault or a cause to the wrong timestep. | `report/page.cpp` used a timestep's number as an index. | The page has the first timestep's number. |
| A folder of another `--seed` gave "wrong results". | The state was checked against the new seed, and did not say whose it was. | It has a mark of the seed, and another's is refused with 2. |

The mark lies in the top 24 bits of a part that was there already, since one more part would have got older checkpoints refused. Those have no mark, so they are still taken with any seed.
