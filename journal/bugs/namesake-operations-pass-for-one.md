# Two operations of one name passed for one

**Found by** an independent check of the core. Two files each had a `struct Merge` in an unnamed namespace, and ranks that asked for a maximum got a sum.

**Cause.** An operation that is no plain function was known by its type's name. The test showed two more cases: lambdas in `static` functions of one name, and functions at one
offset in two libraries of one name. By reading, code that was compiled without RTTI has no names at all.

**Fix.** A type that is local to its file is known by a place too: that of the code by which `std::function` calls it. A place includes its file's build id.

The first fix added the place for every type, which needs no reading of mangled names. An independent check showed that `std::plus` then mismatched between an executable and its own library.

**Tests.** Three in `jobs.CompiledOperations`. Two gave sums before the fix, where `mismatch` was due.

**Cost.** Two builds of one source now need a `signature` for a local type or a lambda too, as the manual always said. Each call with one looks through the loaded files.
A file that was linked with no build id is known by its name alone.
