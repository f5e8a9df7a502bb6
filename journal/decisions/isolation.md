# Waiting without a majority

## The problem

At first `isolated` was a report and no outcome: after 30 s without a majority a call returned, still
open, and the caller was to `wait_again()` or `give_up()`. To every program that did not know this it
looked like a failure. An independent check stopped half of a 2x3 job for 35 s under the README's own
example. The other half returned, freed its vectors, and the rerun sent freed memory: "6 ranks sum to
6", with exit code 0. A loop that retried after any failure summed different timesteps.

## What was chosen

No call returns while the library holds its buffers. Calls wait, and after `isolation-timeout` the node
ends its incarnation, so that `isolated` is final. That timeout now ends jobs, so it went from 30 s to
10 minutes.

| question | tried or weighed | chosen |
| --- | --- | --- |
| When does the clock start? | At the freeze, as before. A majority that waits 3 s for a silent block would then end itself under a short timeout. | At the first survey that finds no majority. The leader says so in `Stalled`, with the count for the log. |
| Ctrl-C in Python | Raising only after the outcome cannot stop a hung job. `give_up()` on a communicator could come late, and end the next incarnation. | `Request::abandon()`. An open request is always of the present incarnation, and a closed one does nothing. |
| Two threads rejoin | An error for the second leaves it with no world. | Both get the same world. |
| A communicator that is never reopened | Closing it at the rank's first call breaks programs that reopen late. A recovery for each close is dear. | A member that closes tells the tree, but only if somebody has come back since the split. |

## Relatives

- **Python** took the arrays back only for `KeyboardInterrupt` and `SystemExit`. A `TimeoutError` from
  an alarm left the call open, held by the traceback. The wait and its clean-up are now in C++.
- **Fortran** had two wrong successes with no fault at all. With `request=`, the input `a*2` summed to
  1002 and not 4, from a freed temporary, and the output `cells%x` stayed 0 while its copy was written.
  In gfortran 12, `target`, `asynchronous` and `volatile` do not stop the copy. Only a `bind(c)`
  procedure sees the stride, and only `intent(inout)` rejects an expression. A type-bound procedure cannot
  be `bind(c)`, so requests now come from `start`, and their buffers from `gridcast_buffer()`.
- **Views of a caller's buffer** in the router were sound. A success means that every receiver has its
  data, and any other ending closes the router first, which drops them. Drivers copy what they keep.

## Left open

C and Fortran requests have no destructor. A program that frees a buffer without waiting for its request
breaks the contract, and the library cannot tell.
