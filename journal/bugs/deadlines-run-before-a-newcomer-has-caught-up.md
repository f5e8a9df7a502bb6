# Deadlines run before a newcomer has caught up

**Found by** an independent check of replay.

**How it showed.** Ranks computed for 4 s beside a request, under a deadline of 2 s. After a replayed death their next call gave `deadline_missed`, and the job ended. In a long batch, all went back.

**Cause.** The world is freed once the newcomer reaches the first open call. Survivors with a request or a batch open have computed beyond that, and keep that lead until a call blocks on them.
`rank-timeout` had the same fault, and killed the newcomer.

**Fix.** Such a survivor tells its node that it leads. That node's deadlines and `rank-timeout` stand still until a blocking call of the world has succeeded.
The newcomer's own deadlines run, so a survivor that is really late is still found, once the newcomer has come to that call.

To wait only for the survivors' latest call would not do: they issue the next at once, and a lead lasts through any number of overlapped requests.
To add the lead's length to each deadline would fail with a newcomer that is slower than they were.

**Cost.** A newcomer that hangs before that blocking call is found only after 10 minutes and twice the checkpoint's age, as one that hangs in its replay is. In Python every collective is a request
underneath, so there that lasts until the next `begin_timestep()`.

**Tests.** `AReplay.CostsNoDeadline*` and `AReplay.LetsNoSurvivorsLeadPassForAHangOfTheNewcomer` failed before. `ALateRank` shows that deadlines still fire. `tools/fault-campaign --family teams` draws both leads.
