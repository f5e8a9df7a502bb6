# A failed long receive zeroed its buffer in Fortran

**Found by** an independent check of the clients. The sender died in mid-message, and the receiver lost the forcing that the manual says a failure leaves as it was.

**Cause.** A blocking receive was written in place, and zeroed on failure, as in C++.

**Fix.** Fortran's receives ask for `keeps_room`. The message goes to a copy, which only a success writes out. `zero_copy` and buffers from `allocate` decline that, as in collectives.

**Test.** `jobs.AnEndedLifeInFortran.leaves_the_buffer_of_a_long_receive_as_it_was`.

**Cost.** A blocking receive in Fortran holds a copy of its message, and moves it once more.
