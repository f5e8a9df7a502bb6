# A pattern's use in a batch does not count

Open. One independent check suspected it, and one of the core showed it.

A name that is no longer among a communicator's latest 32 is `refused` for other messages, if the later names were last used in a batch.
`BatchRun::take_result()` reorders the names only after a fence, since a batch may fail with its nodes at different places.

`jobs.LatestPatterns` shows it, and is expected to fail.
