# Python refused `b""` for a buffer that only the root uses

**How it showed.** An independent tester noted it. Off the root, `gather(mine, b"", 0)` raised `Refused`, since "the output is read-only". The documents say that such a buffer may be empty there.

**Cause.** [An earlier fix](python-refuses-valid-calls.md) took only an empty NumPy array for `None`. Any other empty buffer still had to be writable, and of the same type as `mine`.

**Fix.** Any empty buffer counts, in `scatter`, `gather` and `reduce`. It is kept if `mine` is `None`, since nothing else then says what the elements are, and such calls with `b""` worked before.

**Test.** `jobs.Python.or_any_other_empty_buffer` fails without the fix.

**Cost.** None.
