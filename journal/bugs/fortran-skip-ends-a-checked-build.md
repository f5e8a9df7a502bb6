# A skipped Fortran batch ends a program that has `-fcheck=all`

**Found by** an independent check of the clients. After one death in a batch, all survivors stopped with "Recursive call to nonrecursive procedure".

**Cause.** gfortran gives each routine a flag of its own, set on entry and cleared on return. The skip is a jump, and leaves the flags set.

**Fix, in part.** The CMake target and `pkg-config` add `-fcheck=no-recursion`, which costs a program that one check. It counts only if it follows the program's own flag.

**Open** for a program that is built without those flags. The flags have no names that a library could find, and the error's routine may not return.
Nor does the program tell its runtime of that check, so the skip cannot be withheld from it.

**Tests.** `jobs.AFailedFortranBatch.can_be_repeated_under_all_checks_with_the_packages_flags`. `can_be_repeated_under_all_checks` is a known issue.
