# gfortran moves an array out of its state

**Found by** an independent check of the clients. After `field = cshift(colour, 3)` on an allocatable argument, saves confirmed freed memory. One death gave 20,482 for 30,245, and exit code 0.

**Cause.** gfortran allocates a new array and frees the old one, though the shapes conform. A state holds only addresses.

**Fix.** The module is a static library, and now brings its own `free()` and `realloc()`. They note when memory that a state names is given back, and each call that takes such a state is refused.
That also catches a program that deallocates an array and forgets to make its state anew.

| weighed | why not |
| --- | --- |
| An overload of `gridcast_buffer` for allocatables | Fortran cannot tell it from the one for `pointer, intent(in)`, which today's calls need. |
| Keep the address of the array's descriptor, and follow it | It may be a temporary, or that of a pointer which the program points at each field in turn. gfortran's descriptors do not say which. |
| Look at the allocator's chunk in each save | The memory may be in use again by then. |
| A hidden `free()`, which only the program's own calls reach | It was built first. An independent check found that a statically linked allocator's `free()` inherits that visibility, so every rank crashed as it started. |

**What is left.** Nothing is seen beside a statically linked allocator, or if the module is in a library that is opened later. Nor is a swap by `move_alloc` or of pointers, which frees nothing, and which two independent checks showed.
The manual's rule is to make the state anew after a swap. A program that does so only before its next save looks the same to the library, so refusing it would refuse the right one too. `is_not_saved_under_anothers_name` is the known issue.

**Cost.** Each `free()` of the program asks for the block's size and reads one or two counters. A block of over 64 KiB, or one on a watched page, is held against each watched address.

**Test.** `jobs.AFortranArrayThatMoves.*`, which failed without the fix.
