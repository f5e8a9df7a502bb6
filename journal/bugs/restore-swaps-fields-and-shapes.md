# A restore swapped a record's fields, and took 2x3 for 3x2

**Found by** an independent check of the bindings. That shapes, and the types of compiled languages, went uncompared [was known](python-restore-misreads-an-array.md).

**How it showed.** A rank saved `read[["depth", "salt"]].copy()`, whose fields lie in the other order. Its newcomer restored into a plain array, and got depth 35 and salt 4000 as a success.

**Cause.** A part's form had its fields' names and types, but no offsets and no shape. Fortran and C++ gave no form at all.

**Fix.** A form has four traits: type, order, shape and offsets (`checkpoint/part_form.hpp`). Each is compared if both sides give it, so stored checkpoints open as before. Fortran gives
its type and shape, and C++ its arithmetic type and the shape of nested arrays. All use NumPy's spelling and the order in memory, so one language still reads another's checkpoint.

| option | verdict |
| --- | --- |
| Refuse a record that is not packed in order | A stored checkpoint of one could not be restored. |
| Add offsets only where they are unusual | A plain record would then pass for one of an earlier release, and fit anything. |
| Compare a C++ struct by its name | Renaming it would lock its checkpoints, and swapping its members would still pass. |

Nothing can be compared for C, inside a C++ struct, or for a trait that a stored checkpoint lacks, until the next blocking save.

**Cost.** A few bytes a part. Files keep version 1, but the last release's Python refuses the new forms. A program that reshaped or retyped a part on purpose must now give it as bytes.

**Tests.** `PartForms`, `FormsInPython` and `FormsInFortran`. `AStoredPythonState` and `AStoredOcean` guard the stored ones.
