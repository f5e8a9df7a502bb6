# Fortran refused a polymorphic array even inside `select type`

**How it showed.** An independent tester broadcast a `class(cell)` array inside `type is (wet_cell)`, as the refusal of a polymorphic array advises. It was refused as not contiguous (6 of 6 jobs).

**Cause.** The descriptor keeps the declared type's size there, beside the dynamic type's span.

**Fix.** `broadcast` and `scatter` know the dynamic type. If its size is the span, that is the elements' size. The array looks the same outside `select type`, so it is now moved whole there too.

**Test.** `jobs.Fortran.a_polymorphic_array_is_broadcast_inside_select_type` fails without the fix. `bindings.Languages.a_fortran_program_has_every_collective_and_outlives_a_node` demanded a refusal of such a broadcast.
It now demands all of the dynamic type, and the refusal from `broadcast_any_rank`.

**Cost.** None was seen.

An independent tester saw the first case pass, and polymorphic sections, components and dummy arguments were broadcast rightly or refused. The changed test is as strict, since it checks both components and keeps a refusal.
Inside `select type`, `gather` and `allgather` still refuse such an array, and so does `scatter` if the share of one rank is empty (6 of 6 jobs, as before the fix). `row(1:n)` will do.

**Since then.** A scatter's empty share gets the true size too, and the first test has that case. `gather` and `allgather` [do not know the type](fortran-component-travels-as-an-address.md), and to them the array is
a pointer to a part of each element. That is still open, and `it_is_gathered_there_too` is expected to fail.

An independent tester then made 567 scatters and broadcasts inside `select type`, with empty shares, empty sections and other lower bounds, at `-O0` and at `-O2`. None was refused or wrong, and an empty array where elements were due still failed.

What was left open here went with [the typed module](../decisions/typed-fortran.md).
