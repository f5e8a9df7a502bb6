# A lossy link that also flapped stayed in the map

**How it showed.** An independent check of [another fix](bug-lossy-link-is-taken-for-flapping.md) cut a link for 300 ms in every second, which also reset or damaged packets. It stayed in the map at 90%.

**Cause.** Two outages put a link on probation, but ask for no map. Its losses do that, at the third. If other losses had got it a lower share before its second outage, nothing asked again.

**Fix.** An outage of a link that flaps, and that the map holds at a lower share, asks for a map if there is a way round (`LinkWatch::note_outage`).

**Test.** `LossyLink.ThatHasALowerShareIsLeftOutOnceItFlaps`, which failed before. It is simulated, and the check's real jobs were not repeated.

**Cost.** One more recovery for such a link. No format changes.
