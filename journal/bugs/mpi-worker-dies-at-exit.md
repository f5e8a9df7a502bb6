# A worker thread's sum after exit() has begun kills an MPI job

## How it showed

An independent check: a static object's destructor lets a thread make its last sum, joins it, and finalizes. The
hosts finish, and the drop-in's rank dies.

## Cause

Once `exit()` has begun, another thread's call halts the node, since its buffers may have been destroyed
([endings](../decisions/endings.md)).

## Fix

None. Take a worker that fills its buffer after `exit()` has begun and then sums it, while a destructor waits for it. Take another whose buffer an earlier destructor
has overwritten with the same bytes. The first must succeed, and promise 2 says that the second must not. They differ only in which thread made a store. A page fault could tell that, as an
independent check remarked. But it would not help: in a third program, which is correct, the destructor itself fills the buffer for the worker, with the very stores of the second.

| way out | what came of it |
| --- | --- |
| Pass the call to the host | Under Open MPI alone, the second program got 3 for 4 as a success. The ranks would also choose by when `exit()` began, and so not alike in every run. |
| Let the call run as usual | The same wrong sum, as in [the campaign](../decisions/endings.md) that led to the guard. |
| Withhold the others' success until `MPI_Finalize` | That deadlocks the first program, and the second calls it too. |
| Keep the destructors from running | The worker is waiting for one of them to tell it to go on. |
| Hear of each `free()` | A destructor may overwrite without freeing, and static arrays are never freed. |
| Run the call if its input is as it was when `exit()` began | Built, with [a snapshot](exception-destroys-a-table.md) taken in the hook. See below. |

That last attempt served a worker whose input was ready beforehand, and refused one whose input a destructor had zeroed. But the first program above still died. And it made two
safe deaths worse. Where the worker had filled a zeroed buffer and a destructor had zeroed it again, the others got 3 for 4 as a success. Where a destructor had freed the output, the
rank crashed in the library. Asking the kernel which pages have been written would cure the first of those. Nothing cures the second, since `exit()` goes on destroying while
the call runs, and a small block that is freed looks as it did. So it was not kept. A death is the lesser harm.

## Test

`jobs.DropIn.a_destructor_may_wait_for_another_threads_long_sum`, which is expected to fail.

## Cost

None.
