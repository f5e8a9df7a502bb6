# A recovery of over 16 MiB never ended

**How it showed.** With enough communicators, or long names, the first missed deadline hung the job, and nothing was logged.

**Cause.** A report tells of all communicators, and went in one packet. The transport refuses one of over 16 MiB and closes the
connection, and the link then sent it again. The simulator carried packets of any size.

**Fix.** Messages of the agreement go in pieces of 64 KiB. A link's session keeps their order and loses none, and a new session
drops what had come of a message. The simulator now resets a connection on a packet that the transport would refuse.

**Test.** `LargeRecovery.OfMoreThanAPacketHoldsEnds`, which hung before.
An independent check struck 1,454 resets, cuts and spells of damage at the messages of 600 simulated recoveries of 800 kB. Every one ended rightly.

**Cost.** A piece's label says whether more follow. Each link gets its own copy of a decision.
