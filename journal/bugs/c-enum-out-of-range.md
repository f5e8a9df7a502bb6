# A C enum of 255 was undefined behaviour before it was checked

**How it showed.** It was found by reading.

**Cause.** In C++, an enum with no stated type holds only the bits that its values need. The library reads a C caller's
as such.

**Fix.** Compiled as C++, the three enums that a caller gives are `unsigned`, as they are in C.

**Test.** `tests/bindings/checks.c` gives a type of 255. Only UBSan can tell the difference.

**Cost.** None.
