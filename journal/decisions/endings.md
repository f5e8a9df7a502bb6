# Endings

## The problem

An independent check of `7ce3f8c` found wrong results reported as successes where a program ends. The node
runs on a thread of its own, and went on sending buffers that `exit()` was destroying. Our handler halted it,
but ran after the `thread_local` destructors and any newer handler, and let other threads begin new calls.

## Hearing of `exit()`

The check tried three remedies. The counts in the first four columns are its own: jobs with a wrong success,
of 20, or 30 in the first row. The *latch* keeps other threads' calls from the node once `exit()` has begun.

| | `7ce3f8c` | latch | latch, and interposing `exit` and `main` | latch, and a `thread_local` destructor for each call | **latch, and a hook in `exit()`** |
| --- | --- | --- | --- | --- | --- |
| A watchdog thread exits | 27 | 0 | 0 | 0 | none |
| A `thread_local` buffer, then `exit` | 19 | 18 | 0 | 0 | none |
| the same from a signal handler; through `errx` | 4; 9 | 4; 9 | 0; 10 | 0; 0 | none |
| A newer `atexit` handler | 1 | 1 | 0 | 0 | none |

The last column is from the campaign below. Each of the other three tries to be the newest thing in a list
that the program adds to too, or to stand in a doorway that glibc goes round. The best of them covers only
the thread that made the call, and so by reasoning not a watchdog's own `thread_local` buffer, nor a newer
handler that a watchdog's `exit()` runs. The campaign has both. It also leaks 48 bytes a call.

But every way out passes through one call instruction at the end of glibc's `exit()`, or its twin in
`quick_exit()`. `join()` redirects those (`os/exit_hook.hpp`), so nothing can run first, and there is no
order to win. A call pays nothing for it. The price is code for each processor, and a library that changes
another's. Where it cannot, `join()` refuses, since a silent fallback would be the old hole.

Not built:

| option | why not |
| --- | --- |
| Copy every input | 256 MB a node in the main job. Outputs are read again and sent on, so they would need it too. |
| Checksum the input at the call, and again as it is sent | Another pass over every byte. It misses outputs, and a call that begins on junk. |
| Interpose `__cxa_atexit` and `__cxa_thread_atexit` | Misses `dlopen`, the drop-in, and any program that finds glibc before us. |
| Nobody is prepared until each rank has come to `wait()` | Another wave, and a request would no longer finish while its program computes. |

## What I got wrong

- **Being first was not enough: the hook itself destroyed a buffer.** After a return from `main`, it ran on the
  stack where `main`'s arrays lay. A C program that returned in mid-call gave a wrong sum in 19 of 300 jobs,
  always in the last 5 kB. With a stack of its own, and a jump in place of the call, it was 0 of 300.
- **A Fortran finaliser is too late for some arrays.** gfortran 12 cleans up in the reverse order of the variables'
  names. With the array freed first, the others got a wrong sum in 9 of 300 jobs, all that I traced of one element. A
  program that aimed at that moment with up to 96 kB hit it in 13 of 6,000. Copying a request's input
  of up to 64 KiB cured those, and I took the rest for too rare to hit. It was not: see below.
- **Faults hid the hangs.** Any change of members ends the call that a destroyed request waited for, so the first
  campaign saw 1 hang in the 5 jobs that had one. Half of its jobs now have no faults.
- **The first victims were nearly always inside a call**, so the latch went untested. Some now compute between calls.

## Requests work on copies

An independent check measured the two cases that were left: a C++ request that is declared before its vectors and
unwound by an exception, and a Fortran routine that returns between `start` and `wait`. "Slow" adds a destructor that
takes 2 ms, or a third array of 64 MB to free. A crash was the library writing to freed memory, or reading it.

| jobs that were wrong; that crashed | 8 kB | 96 kB | 800 kB | with copies, at each size |
| --- | --- | --- | --- | --- |
| C++, of 200 | 0; 181 | 6; 2 | 0; 27 | 0; 0 |
| C++, slow | 0; 5 | 150; 19 | 10; 117 | 0; 0 |
| Fortran, of 300 | 0; 6 | 0; 0 | 0; 13 | 0; 0 |
| Fortran, slow | 0; 173 | 100; 0 | 17; 32 | 0; 0 |

The limit of 64 KiB was also not what the documents said. Nothing was copied beyond 64 open calls, or if the input
was an open call's output. And each copy lived as long as its `Request`, so there was no bound on their sum.

| option | verdict |
| --- | --- |
| Withhold "prepared" while the program may be unwinding | A recovery grants success when the survivors are prepared, so junk must never leave the node. |
| Hook `throw`, or watch the count of uncaught exceptions | Nothing for Fortran, or for a `catch` that comes between the buffers' end and the request's. |
| Checksum each page at the start, and again as it is sent | It keeps the fixed window. But the node still writes to a freed output, in the heap that holds its own packets. |
| Copy every input | The node reads its output again to send it on, and the failure zeroes it. |
| **Copy both, and write the output only as the program takes the outcome** | Nothing touches the buffers while the program is elsewhere. |

The price is memory: a request holds as much again as its buffers, which is a second exception to the fixed window.
`Call::zero_copy` declines it. Blocking calls pay nothing, and nor do Python and the drop-in, which keep their buffers alive.
These are medians of a sum on 2x2, taken in turns on a busy machine, in microseconds:

| blocking; `zero_copy`; copying | 8 B | 64 KiB | 1 MiB | 16 MiB |
| --- | --- | --- | --- | --- |
| Emulated, 1 Gbit/s | 211; 208; 211 | 1,544; 1,537; 1,520 | 13,237; 13,253; 13,495 | 203,042; 203,101; 207,641 |
| Loopback TCP | 302; 294; 299 | 687; 679; 688 | 3,482; 3,538; 3,759 | 20,036; 20,392; 26,764 |

A call that uses an open request's output would now read stale bytes, so it is refused, as MPI forbids it. It was never
sound: two sums in place, on nodes of two ranks, gave 10 for 16 as a success, since local ranks copy as they call.

## The rest

- **A signal handler's `exit()`** may have interrupted the library with its lock held. That thread is now shut
  out as a forked child is. The allocator's lock is not ours, so such an exit is killed after 30 s.
- **Destroying an open request** abandons it, with a warning. C gains `gridcast_request_free` for that.
- **The C binding's last outcome** is emptied as its thread ends, and never destroyed. Its only relatives outside
  the drop-in were in Fortran: the lengths of an outcome's texts were static, and so shared by threads.
- **A polymorphic scalar** reaches a `type(*)` argument exactly as one of its declared type does. `class(*)` of any
  rank has the true size, but gfortran 12 gets characters and descriptors wrong for it. So all scalars of derived
  types are refused, which also stops programs that were right, and `broadcast_scalar` takes them.
- **No memory for an outcome** is a death. Throwing would let the program call again, a step behind the others.
- **A Python split** runs on a second thread, while the first watches for signals.

## Runs

`tools/careless-campaign --program endings`, on 32 cores that were busy with other work. The raw counts, by way of
ending, are in `results/endings`.

| language | `7ce3f8c`: jobs | wrong | hung | crashed | `1d3f485`: jobs | wrong, hung or crashed |
| --- | --- | --- | --- | --- | --- | --- |
| C++ | 86 | 31 | 3 | 0 | 344 | 0 |
| C | 86 | 34 | 1 | 13 | 344 | 0 |
| Fortran | 86 | 23 | 0 | 8 | 344 | 0 |
| Python | 86 | 0 | 18 | 0 | 344 | 0 |
| Open MPI | 86 | 39 | 0 | 0 | 344 | 0 |
| MPICH | 86 | 38 | 0 | 0 | 344 | 0 |

In 1,863 of those 2,064 jobs a victim came to its ending. In the rest, all ranks made a last call from an exit
handler, or a fault came first. 1,082,474 successes were judged. A segmentation fault was then excused in the 18 jobs
whose Fortran routine frees its array first, and no longer is.
Once requests worked on copies, 2,064 jobs again had no wrong success and no hang ([raw](../../results/endings/after-copies.txt)).

- Under the sanitizers, none of 500 jobs failed: 300 of endings, and 200 of the older habits.
- `exit()` from a signal handler hung 15 of 400 jobs before, and none of 1,200 after.
- The call from a C exit handler showed here as a crash in the allocator, in 8 of 9 jobs, and not as a sum of 0.
- A barrier on one node takes 8.0 µs of CPU, from 11.0, and a request of 64 KiB takes 27.0, from 24.3. Those are medians
  of five runs that overlap. The main job makes blocking calls, which copy nothing, and was not timed again.

## Limits

- On AArch64 only the hook's own test has run, under QEMU. Only glibc 2.36 has been tried.
- An exception can still destroy what the program's own code refers to: a table that a custom operation has captured by
  reference, or the buffer of another thread's blocking call. Each gave a wrong success in 3 of 3 jobs that aimed at it.
  They are dangling references in the program, and the library can copy neither for free. Both were
  mended later, as far as they can be: [the table](../bugs/exception-destroys-a-table.md), [the buffer](../bugs/exception-destroys-a-buffer.md).
- Throwing from a signal handler, through a local rank's wait, breaks glibc's condition variable, and hangs that node.
  That was [mended](../bugs/throwing-signal-handler-hangs-a-rank.md).
- Two copies of the library cannot both hook one process. The second one's `join()` refuses.
