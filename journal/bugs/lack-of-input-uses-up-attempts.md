# A lack of input used up a run's attempts

**How it showed.** An independent check of the launcher slowly rebooted the only host with standard input, in a named run with spares.
As it came back, the others gave the run up.

**Cause.** Each attempt without it put rank 0 on a spare, which refused by `abort(1)`. That counted as the program's failure.

**Fix.** Launchers tell each other whether they have the input. While rank 0's machine is away, no attempt begins if the spares' machines
lack it. An attempt that ends by such a refusal has not failed.

**Test.** `jobs.TheOnlyHostWithInput.is_awaited_and_costs_no_attempt`.

**Cost.** One more field in a launcher's status. If only some machines of spares have the input, the run waits after one refusal.

**Checked.** That excused too much. A rank 0 that failed each time went to a spare without input, so `--attempts 1` took 170 s to give up, and need never have. The refusal now excuses no other death
(`jobs.TheOnlyHostWithInput.gives_up_if_rank_0_fails_there_each_time`).
