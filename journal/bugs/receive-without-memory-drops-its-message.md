# A receive with no memory for its copy dropped the message

**Found by** an independent check of the calls. Under a limit on address space, a request for 300 MB was refused, its send succeeded, and a second receive never got the message.

**Cause.** The copy was made after the match, and its failure was answered like a message that is too long.

**Fix.** The receive finds its room before it matches. If it has none it is refused, and the message goes to the next receive, or stays.

**Test.** `jobs.Messages.outlast_a_receive_that_has_no_memory_for_its_copy`, and a planted bug in `messages.pml`.

**Cost.** The send stays open until another receive takes it.
