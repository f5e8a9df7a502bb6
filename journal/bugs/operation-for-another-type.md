# An operation for another element type gave a partial sum

**How it showed.** An independent tester summed `long`s with `custom<int>`. That compiled without a warning, and succeeded on all ranks, though half of the
result held only one rank's input. So did `custom<double>` on complex numbers. With a `T` that is larger than the elements, ranks crashed.

**Cause.** `custom<T>` combines `count` operands of `T`, where `count` is in the buffers' elements. Nothing compared the two types.

**Fix.** A `Reduction` remembers its `T`'s size and kind, and `typed()` makes the call a refusal if the size differs, or if they are different kinds of number. Signs may differ.
At first a struct passed for any number of its size. Another tester got a wrong sum so, and that is refused too. A third got one with `long double` on a struct, so types were then compared by their printed names.
A fourth found that those differ for one type, between compilers and even between files, which refused correct calls. They are now compared by `typeid`. Without RTTI only sizes are.
No right answer can be had there. A `Call` that is filled in by hand still takes its `combine` on trust, since that has no type.

**Test.** `engine.Outcome.AnOperationForOtherElementsIsRefused`. Without the fix all its calls succeed.

**Cost.** `Reduction` has two more members. The check is in the header, so a program gets it once it is compiled again.

**Checked.** An independent tester reran the first cases, which are refused. So are `double` on a struct of two floats, `long double` on complex numbers and the reverse, and a wrong type on one rank alone, after which the next call succeeds.

With `typeid`, the fourth tester's programs pass. But at `2e5be7a` a program with buffers of `_Float16` no longer linked, since GCC 12's library has no `type_info` for it.

**Checked.** At `2e5be7a`, an independent tester saw the three correct calls pass, across files and compilers, and three wrong types refused. With `-fno-rtti` those three succeeded again:
`custom<int>` on floats gave 1.7e38 for 1 + 1.
The type is now wrapped in a template first, as that tester had tried, and the test has such a case.

Without RTTI, integers are now told from other types as well. Two other types of one size still look alike there: their printed names were tried, and refused correct calls.
`jobs.UnusualProcess.has_an_operation_for_another_type_refused_without_rtti` was expected to fail, until [the fix below](#without-rtti).

At `4f6633c`, an independent tester saw the `_Float16` program link and pass. Seventeen types passed with the operation and the call in different files, from GCC and Clang, with and without RTTI, but for one case:
`custom<__int128>` on `__int128` was `refused` where one file had `-std=c++20` and the other `-std=gnu++20`, since only the latter counts it as an integer. At `e07fd12` that call succeeds.
`custom<int>` on floats was refused in every build. The older test only gained cases.

Integers of 128 bits now count as integers in every dialect, and the test has such a case.

The check also refuses an operation for a struct that merely wraps the elements' type, which used to give the right answer. It cannot be told from a struct that does not.
`different_functions_of_one_type_are_a_mismatch` made such a call, and failed. Its buffers are now of that struct, and it demands what it did.

At `d747d32`, an independent tester saw the program of two dialects pass. With and without RTTI, `custom<__uint128_t>` summed `__int128_t` rightly, and an operation on 128 bits was refused for `long` and `long double`.
The changed test is as strict: it has the same six operations, and demands success where they agree and `mismatch` where they differ. Its program passed in 3 of 3 jobs.

## Without RTTI

**Fix.** Each type now has a byte of its own, whose address stands for it wherever `typeid` is missing on either side. Each shared library has its own such bytes, so two are compared
only if both sides also have the same one for `void`. That is safer than `__dso_handle`: whatever keeps one pair of them apart, such as `-fno-weak` or a partial link, keeps the other apart too.
Structs are now told from other types everywhere.

**Test.** `jobs.UnusualProcess.has_an_operation_for_another_type_refused_without_rtti` has two more cases, and fails with the old header. `may_take_an_operation_from_a_library_without_rtti` guards correct programs.

A developer made operations for 27 types in one file, and tried each on all 27 in another. The files were compiled in nine ways, with GCC 12 and Clang 14 and 16, with and without RTTI, LTO and hidden visibility, in four dialects.
They were linked in six ways, with three linkers, identical-code folding and `-Bsymbolic` among them. None of the 423 programs that linked refused a right type. Within one executable every wrong type was refused, except with `-fno-weak` or a file whose symbols had been made local.

**Cost.** `Reduction` has two more members. A struct in an unnamed namespace is another type in each file, and is refused across files, as by GCC with RTTI.
The bytes are inline variables. So a file whose symbols `objcopy` has made local may no longer link beside another that uses them, as 9 more of those programs did not. A call of `std::to_string` does the same.

**What is left** is an operation that crosses from one executable or shared library to another, where either has no RTTI. `has_a_librarys_operation_for_another_struct_refused_without_rtti` is expected to fail.
Only a name could tell the types apart there, and these ways to one were tried:

| way | how it failed |
| --- | --- |
| The printed name | It differs for one type, as above. |
| Throw a pointer to the type, and ask the runtime what was caught | It gives the mangled name without RTTI, but does not compile with `-fno-exceptions`. And each throw [takes a snapshot](exception-destroys-a-table.md) for the open calls, which can evict a correct rank. |
| Have the assembler print the byte's symbol | It gives the mangled name too, but correct programs no longer compile: with GCC's `-mcmodel=large`, or with Clang if a type's name is not ASCII. Each processor needs its own code. |

To refuse what cannot be compared would refuse the correct program that takes its operation from a library.

An independent tester tried operations for 11 types on each of them in 12 programs, from GCC and Clang, with and without RTTI. No right type was refused, and within one executable every wrong one was.
Wrong ones passed only across a shared library where one side had no RTTI, which is the known issue.

## Closed

The mechanism above is gone: [operations own what they use](../decisions/operations-own-what-they-use.md).
