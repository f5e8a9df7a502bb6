# A launcher that had once refused a machine never again waited for half of the nodes

**How it showed.** It was found by reading. Two machines of four fall silent, and the command is run again on one. It is refused, and gives up. The other thaws, both come back, and the job goes on.
When their ranks later crash, the job is ended, where it should wait for the command to be run again.

**Cause.** A half that waits for a machine which cannot be let in is ended, so that the newcomer's job can begin. The launcher kept that refusal for ever.

**Fix.** It counts only while that newcomer is still calling, and was refused at the last asking (`ReturnCheck::refuses_a_half`). To let it lapse with its map would not do,
since nodes can fail to answer a launcher for a while without any new map. The launcher also says that it waits once for each map, and no longer once for the job.

**Test.** `jobs.HalfUnderALauncher.are_awaited_though_a_machine_was_once_refused`, which failed before.

**Cost.** If the newcomer gives up within seconds, the half goes on waiting until `isolation-timeout`.

An independent tester saw the test pass three times on a crowded host, and read the change.
