# A lossy link that also flapped stayed in the map

**How it showed.** An independent check of [another fix](bug-lossy-link-is-taken-for-flapping.md) cut a link for 300 ms in every second, which also reset or damaged packets. It stayed in the map at 90%.

**Cause.** Two outages put a link on probation, but ask for no map. Its losses do that, at the third. If other losses had got it a lower share before its second outage, nothing asked again.

**Fix.** An outage of a link that flaps, and that the map holds at a lower share, asks for a map if there is a way round (`LinkWatch::note_outage`).

**Test.** `LossyLink.ThatHasALowerShareIsLeftOutOnceItFlaps`, which failed before. It is simulated, and the check's real jobs were not repeated.

**Cost.** One more recovery for such a link. No format changes.

An independent tester repeated the real jobs at `07ed893`. The link was left out within 2 s in all 8, and after 8 s or never in 7 of 8 at `e07fd12`. But so was a link that only damaged one packet in five, in 3 of 3 jobs,
and [the other fix's](bug-lossy-link-is-taken-for-flapping.md) first test failed again, in 17 of 300 runs. It failed in 0 of 300 without this fix.
