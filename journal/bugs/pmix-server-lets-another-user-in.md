# The PMIx server let in another user

The manual listed it, and an independent check of the known issues showed it: a client of `nobody` that stated the owner's number was let in. It could end the job, or pose as a rank at its start.

**Cause.** libpmix listens on loopback TCP, and believes the user that a caller states.

**Fix.** `gridcast-pmix` stands in for `accept()`, since libpmix has no hook there, and asks the kernel who owns the other end (`launch/mpi/pmix/caller.cpp`). A stranger's bytes are never read.
A socket that its owner has closed is reported as root's, so only an open and established one counts. If a later libpmix takes calls in another way, the job is refused.

A secret among the rank's variables lost: the clients are the site's own libpmix, which would not send it.

**Test.** `jobs.ThePmixServer`. **Cost.** One netlink question for each rank, and a kernel without `tcp_diag` refuses all ranks, with a message.
