# gfortran moves an array out of its state

**Found by** an independent check of the clients. After `field = cshift(colour, 3)` on an allocatable argument, saves confirmed freed memory. One death gave 20,482 for 30,245, and exit code 0.

**Cause.** gfortran allocates a new array and frees the old one, though the shapes conform. A state holds only addresses.

**Fix.** The module is a static library, and now brings a hidden `free()` and `realloc()`. They note when memory that a state names is given back, and each call that takes such a state is refused.
That also catches a program that deallocates an array and forgets to make its state anew.

| weighed | why not |
| --- | --- |
| An overload of `gridcast_buffer` for allocatables | Fortran cannot tell it from the one for `pointer, intent(in)`, which today's calls need. |
| Keep the address of the array's descriptor, and follow it | It may be a temporary, or that of a pointer which the program points at each field in turn. gfortran's descriptors do not say which. |
| Look at the allocator's chunk in each save | The memory may be in use again by then. |
| A visible `free()`, for the whole process | It would see the program's other shared libraries too. But two copies of the module, or a preloaded allocator, could then call each other in a circle. |

**What is left.** An array that is moved by another shared library than the one that links the module goes unseen. The manual says so.

**Cost.** Each `free()` of the program asks for the block's size and reads one or two counters. A block of over 64 KiB, or one on a watched page, is held against each watched address.

**Test.** `jobs.AFortranArrayThatMoves.*`, which failed without the fix.
