# The model missed an older vote that outranks a newer

**How it showed.** `tools/plant-bugs` plants that bug in the Spin model, and Spin found no error.

**Cause.** Votes of two ballots meet only after four faults, and the model ran with at most three.

**Fix.** `tools/check-model rivals` fixes the four faults and leaves their moments free: a ring of three loses each link in
turn, and the first heals. A line of three with a deadline, two cuts and a heal was tried first. It missed the bug too.

**Test.** `model.HoldsWhenTwoLeadersAreCutOffWithTheirVotes` finds no error in 5,106,329 states. With the bug planted, "one
map" fails after 13,301.

**Cost.** Half a minute of one core in `make test`.
