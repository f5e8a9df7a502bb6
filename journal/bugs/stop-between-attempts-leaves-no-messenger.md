# A stop between two attempts leaves no messenger

**Found by** an independent check of the operator's tools, as a lead.

**How it showed.** Two machines of three waited for the third, and were stopped for good. The third came back, and waited for ever.

**Cause.** Only a launcher that had started ranks wrote a letter, so that a `resume` of an ended run would leave none. The letter also left out a machine that had heard of the end, and went down before it wrote that.

**Fix.** Whoever helps to record the end writes one too, to each machine that has not tried to record it.

**Test.** `jobs.AMachineThatWasDown.hears_of_a_stop_between_two_attempts`. The second cause was only read.
