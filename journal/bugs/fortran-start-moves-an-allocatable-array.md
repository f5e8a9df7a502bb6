# Fortran's `gridcast_buffer` moved the program's allocatable array

**How it showed.** An independent tester gave `start` the `gridcast_buffer(layers%heat)` of an allocatable `layers`. From then on every field of `layers` read as the next one, so a later sum
succeeded with the salt in place of the heat, and `deallocate` aborted (12 of 12 jobs).

**Cause.** For a `bind(c)` function, gfortran 12 adds the part's offset to the array's own descriptor, in the caller, and never takes it off. The function cannot tell that from `layers(:)%heat` or any strided section.

**Fix.** Under gfortran the function is no longer `bind(c)`. A part of each element then comes as a packed copy, which would be gone too soon, and is refused as such a part was before. The copy is known by being numbered from 0, since gfortran renumbers
every other array from 1. An assumed-size array with another lower bound than 1 is now noticed there too.
A `class(*)` argument was tried instead. It does not give a derived type's span, and takes no `type(*)` dummy argument.

**Cost, and what is still open.** `start` now refuses some valid calls, alike on all ranks. The old bug gave a wrong sum as a success, which is worse.

- A part of each element that happens to be contiguous, since there is one element, or one component. Its copy is like any other. `layers(1)%heat` will do.
- A substring, an allocatable string that is a component, or a string of wide characters. The caller adds the true length as a hidden argument, but not if the string came through a `type(*)` dummy argument, and the function
  cannot tell whether it is there. So it is trusted only where the descriptor agrees. An array of one will do.
- Any array that is reached through a variable whose pointer is somewhere given such a part, as `state%u` is after `state%view => layers%heat`. An independent tester found that, and
  `a_request_takes_an_array_beside_a_pointer_to_a_part` is expected to fail. The function gets only gfortran's copy, so no body of it can do better.
- A pointer or allocatable dummy argument of assumed rank that is numbered from 0, as a copy is.

gfortran 12 also crashes on `gridcast_buffer(waves%im)` for some arrays `waves`, which was refused before. Programs must be compiled again.

**Test.** `jobs.Fortran.a_request_leaves_an_allocatable_array_where_it_was` fails without the fix, and `a_request_takes_nothing_else_for_a_packed_copy` bounds it.
`a_request_takes_a_substring` and `a_request_takes_a_part_of_an_only_element` are expected to fail.

An independent tester gave `start` and `broadcast` about 200 kinds of buffer at `88fcb99` and before the fix. No array was moved any more, and the only wrong bytes were in a case that gfortran passes wrongly to any routine: `wet%cell` for a `class(cell)` dummy argument.
The fix has one more cost: after `state%view => layers%heat`, `start` refuses the whole array `state%u` too (6 of 6 jobs, and none before), as it does a contiguous pointer that the routine also points at a part.
The crash of gfortran on `waves%im` also comes where `waves` is not allocatable.

What was left open here went with [the typed module](../decisions/typed-fortran.md).
