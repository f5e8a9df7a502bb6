# Calls in place

A failed call must leave its input intact, so a sum in place holds a copy of it. The rank made that copy
before it issued the call. On 1,024 processes at scale 10, the first allreduce of 128 MB then took 1.28 to
1.37 of its bound, against 1.03 out of place: 13 GB of new memory, while every link stood idle.

| option | result |
| --- | --- |
| Keep the memory from call to call | Already done. It does nothing for the first call. |
| Huge pages | 17 and 39 ms of CPU to copy 12.8 MB, against 8 with small ones, on this virtual machine. |
| `MADV_POPULATE_WRITE`, 64 kB at a time | 6.4 and 8.7 ms, against 7.7 and 8.4: no clear gain. |
| Sum into the copy, and move the result at the end | Not built. The same page faults, and a second copy with idle links. |
| **The node copies each page when it first needs it** | **1.030 and 1.029**, alternately with 1.366 and 1.309 ([raw](../../results/shapes/in-place.txt)). |

The copy costs as much CPU as before, but it is spread over two seconds in which the links set the pace.

Saving a page only before it is overwritten would not do. A writer keeps views of the input that it has sent, in case
a link loses them, and those must not change. So a page is saved before it is read as well, and the node reads only
the copy.

A node's local ranks still copy first. They are other processes, so the node's one thread would have to
fetch each page and write it back, where they now copy side by side.

A broadcast in place copies nothing, and a reduce copies only on its root. Their figures in place differ from the
others only by noise.
