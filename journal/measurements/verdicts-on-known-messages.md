# Verdicts on the known issues of calls, messages and requests

| what happens | verdict |
| --- | --- |
| `finish()` succeeds with a message unreceived. | [Fixed](../bugs/finish-drops-a-message.md). |
| An inner call's `members()` are stale while a failed request's operation runs. | [Fixed](../bugs/inner-sum-names-a-dead-member.md). |
| A failed `start_save()` is waited for after the restore, and the job ends. | Open, with its test. It breaks the manual's rule to wait for or drop requests first. [A third attempt](../bugs/late-wait-for-a-save-loses-the-job.md) mended other requests, and not this one. |
| An open call's buffer, or an operation's borrowed data, is destroyed under `zero_copy` or the drop-in. Or a thread begins a call on a destroyed buffer. | A breach of a rule that `api.md` states. Impossible to tell, by 1 below. |
| Ranks give one operation different captures, two operations one signature, or mpi4py operations that differ in small parts. | A breach of a rule that `api.md` and `mpi.md` state. Impossible to tell, by 2. |
| Fortran: a call uses part of an open request's output, or a request outlives the compiler's copy. | A breach of a rule that `languages.md` states. Impossible to tell, by 3. |
| gfortran misdescribes a pointer to a part or a section of strings, or drops a request that is assigned over. | The compiler's bugs, each with a marked test. Impossible to mend in a library, by 4. |

Each proof names a correct program that the library cannot tell from the wrong one. To refuse both is allowed, so each also says what that would refuse.

1. **Destroyed buffers.** The correct twin keeps the buffer alive, and [has the same bytes at the same addresses](../bugs/exception-destroys-a-buffer.md) whenever the library looks: freeing need not touch memory, and a stack frame ends with no call.
   A checksum of the input, taken at the start and again before the commit, would catch a buffer that changes in between. It misses one that was destroyed before the call, and it reads every byte twice, which is the cost that `zero_copy` declines.
   To refuse both is to remove `zero_copy`, the drop-in and calls from threads. The defaults already copy.
2. **Different operations.** The correct twin's closure holds a pointer to a table that is equal on all ranks, at different addresses. The wrong one's holds an integer that differs, with those same bits. C++ cannot say which a closure has.
   Nor do samples decide: for any finite set of operands, two operations agree on it and differ elsewhere. To refuse both is to refuse every capture, and every signature. A request already refuses captures unless the program says that it borrows.
3. **The compiler's copies.** The library is given a temporary's address and bytes, and [a correct call on another array with equal values](../bugs/fortran-copy-of-an-open-output.md) gives it the same. That twin is a test.
   A routine's `x(n)` is one address whether its caller passed a copy or the array, and the copy is freed by the caller, with no call to the library. To refuse both is to refuse every request on a dummy argument, and every call beside an open request.
4. **gfortran.** The wrong address or length is in the descriptor before the library is called, and it describes a valid array of other elements. The tests first show the same wrong values with no library at all.
   Two forms had no test: `associate (a => view%salts)` and `grid(salts=cells%salt)`. With gfortran 12 the program itself then reads depths for salts, one scalar at a time. Both now have marked tests, and a row in `languages.md`.
   An assignment over a request runs no code of the library's, and [four ways to add some](../bugs/fortran-copied-request.md) each broke correct programs.
