# A port that had healed stayed slow in the map

**How it showed.** In 2 of the first 400 schedules that slow hundreds of links (6000000200 and 6000000285, with emulation off), the map still listed slow ports 150 s after all had healed.

**Cause.** Four slow links look like a slow port. A link is tested again with padding, but a port got its share back only if the job's own traffic exceeded it by far. Short collectives never do.

**Fix.** A port also gets it back if it has not been kept full at its share, for 0.6 s on end, in 64 s.

**Test.** `faults.RealPort.GetsItBackTooIfTheJobNoLongerFillsIt`. Both schedules now pass. An independent check took the fix out, and saw the test fail: the port stayed at 40%.

**Cost.** A port that is still slow, but is loaded less often than that, is found anew each time, for two maps.
