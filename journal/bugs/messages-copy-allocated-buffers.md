# Messages copied buffers from `allocate()`

**Found by** an independent check of the calls. Both ends of a request for 300 MB grew by about as much.

**Cause.** Messages did not ask whose a buffer is.

**Fix.** They ask as collectives do, keep such a buffer alive, and use it in place.

**Test.** `jobs.Messages.use_allocated_buffers_in_place`.

**Cost.** As the manual says of any call, the program may not change that buffer while the send is open. The copy used to hide that mistake.
