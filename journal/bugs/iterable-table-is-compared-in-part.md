# A table that can be iterated is compared only in part

**Found by** an independent check of the comparison of modules and tables.

**How it showed.** Two ranks gave a struct of numbers with `begin()` and `end()`, and different caps. The sum succeeded, with a mixture of 1 and 2. Without those two methods it gives `mismatch`. With Clang, different `long double`s pass too.

**Cause.** `checksum_of_table()` asks first whether a table is a range, while `copy_of_table()` copies such a struct whole. With Clang it leaves out floats of over 8 bytes.

**Fix.** Such a struct counts by its bits too.

**Cost.** The unused slots of a list of fixed capacity must be equal as well.

**Still open** with Clang, for a `long double`, and for the other members of a struct that has padding or floats.

**Test.** `jobs.ComparedTables.all_members_of_an_iterable_struct_count`.
