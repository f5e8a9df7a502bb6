# Clocks that differed spoilt the archive's rounds

**Found by** an independent check of a site's set-ups.

**How it showed.** With clocks 2 s apart and an interval of 5 s, a third of the rounds or more lacked some ranks.

**Cause.** After the poll had agreed on a round, each rank judged the interval again by its own clock.

**Fix.** The poll carries one time for all, the latest of their clocks. A round is judged by that, and the archive
records it.

**Test.** `jobs.AnArchive.gets_whole_rounds_from_machines_whose_clocks_differ`.

**Cost.** The poll is 40 bytes longer.
