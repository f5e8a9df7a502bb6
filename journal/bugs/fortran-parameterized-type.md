# A Fortran parameterized type travelled as an address

**How it showed.** An independent tester broadcast a `type(column(4))`, whose array's length is a parameter. The call succeeded, and the receivers crashed or held other values than the root's (8 of 8 jobs).

**Cause.** gfortran allocates such a component, but does not mark the type for finalizing, which is how [allocated components](fortran-component-travels-as-an-address.md) were known to be possible.

**Fix.** A type whose record has no hash, as a parameterized one's has not, is checked too, and refused like any other with an allocated component. Calls that do not know the type miss it, which is that known issue.

**Test.** `jobs.Fortran.a_scalar_of_a_parameterized_type_is_refused` fails without the fix.

**Cost.** Each element of a parameterized type is copied twice before it is sent.

An independent tester saw the first case refused at `-O0` and `-O2`, and so were arrays and allocatable scalars of such a type, and one with a string. A type whose parameter is only the kind of its numbers is still broadcast rightly.
