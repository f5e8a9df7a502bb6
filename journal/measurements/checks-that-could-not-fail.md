# Checks that could not fail

An independent check planted faults in the emulator, and ran the tools with emulation off. Four of our
checks stayed green whatever happened.

| what | before | now |
| --- | --- | --- |
| Conflicts with emulation off | Every tool printed 0, though a real link has no queue of ours to count at. | "not measured", null in JSON, and no sample for Prometheus. |
| A port four times too fast | 0.71 of the bound, and exit code 0. | `bench` exits with 1: three of the main job's four steps beat their bounds on 4x4. |
| Payload in the control lane | Unnoticed. | The router asserts on sending it, and takes it for a lost packet on receipt. |
| `gridcast plan` | Posed its own problem, and split a broadcast between bytes where the engine splits between elements. | Both use `engine::problem_of` and `engine::RankMap`. |

`tools/plant-bugs` plants the second and third, and demands that `bench` and the tests each fail.

**Each step is held to its bound, and not each timestep.** When damage makes rows unequal, a timestep
can honestly finish under the sum of its steps' bounds. And one slow step would hide a fast one. A
step has no such excuse: nobody returns before all are prepared, so the rank that called first waits
out the whole bound. No slack is allowed beyond rounding. A step is excused only if a rank left during
its part, since that rank's time is lost, and may have been the longest.

The bound catches only a fault that makes some step faster than any schedule could be. A smaller one is
left to the emulator's own tests, which hold it to closed forms within 500 ns.

**The control lane refuses, instead of counting.** A counter would be one more figure for `bench` alone
to read. An assertion holds in every run. Agreement messages do carry payload, so they remain a way to
smuggle bytes, but only `membership` makes them, and it never sees a collective's buffers.
