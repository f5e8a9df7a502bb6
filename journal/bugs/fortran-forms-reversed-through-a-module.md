# Through a module of the program's own, Fortran's generic calls picked other forms

## How it showed

An independent tester kept `world` in a module of the program's own, and used Gridcast through that. A `broadcast` of an array with an allocated string then
succeeded, and the receivers crashed on the root's address. A single string, a scalar of a derived type and a `scatter` into `cells%depth` were refused.

## Cause

The forms of `broadcast`, `scatter` and `gather` [overlap](fortran-component-travels-as-an-address.md), and gfortran takes the first that fits. It reverses a type's list of them
each time that it reads a `.mod` file. So with one module between, the widest form came first.

## Fix

No two forms of one type overlap any more, so their order means nothing. The `class(*)` arrays belong to `gridcast_comm`'s parent, and the forms for anything at all to its grandparent.
gfortran tries a type's own forms before its parent's, and finds the parent anew wherever the type is used. CMake's trial has the same three types.

## Test

`jobs.Fortran.calls_pick_the_same_forms_through_a_module_of_the_programs_own` runs the cases of `buffers.f90` with a module between, and failed before.
By hand, the tester's calls were also right through one, two and three modules with `only`, and on a `class(gridcast_comm)` and an extension of it.

An independent tester made 19 calls in each of 20 settings, among them submodules, renames, private modules, components and an extension with a form of its own.
All were right or rightly refused. Before the fix, the submodule's program was refused valid calls and crashed. No test was weakened.

Another independent tester found the same in `gather` and `scatter`: a scalar of a derived type was refused, and a scatter of allocated strings succeeded. This fix mends those too, and the tester's ten checks
are right. `jobs.Fortran.gather_and_scatter_know_derived_types_with_or_without_a_module_between` has them.

## Cost

None at run time. Programs must be compiled again.
