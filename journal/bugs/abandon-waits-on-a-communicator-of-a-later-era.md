# `abandon()` waits on a communicator of a later era

An independent check of the core found it by reading.

**How it showed.** After a takeover and a restore, a rank made a duplicate, began a request on it, and abandoned that. It took 3 s. On the world it returns at once, as the manual says.

**Cause.** `Session::is_decided()` takes any number below the latest era's first for a call of an era that is over, and waits for the node's answer. But a communicator that is made in an era counts from 0.

**Fix.** It compares the era that the call bears.

**Test.** `jobs.AbandoningAfterARestore.is_quick_on_a_new_communicator`, beside its control.
