# A Fortran broadcast through a pointer to a part moved whole elements

**How it showed.** An independent tester set `field => cells%salt` in one routine, and broadcast `field` in another. That succeeded, overwrote every other part of `cells`, and wrote
beyond the array. A `scatter` into `field` was refused, and the refusal zeroed the same bytes. Both were seen in every run, at `-O0` and `-O2`.

**Cause.** If the target is allocatable or a pointer, gfortran 12 copies its type and element size into the pointer's descriptor. The forms of all intrinsic types shared a body, which believed that descriptor.

**Fix.** Each intrinsic type has a body of its own, which all ranks of array share. If a descriptor names a complex or derived type of another size, the buffer is refused as not contiguous,
as other pointers to parts are, and nothing is zeroed. A part that fills its element is moved, and so is an empty one. No other descriptor is treated differently.

`gather` and `allgather` get the same descriptor for `mine`. They refused it, since `blocks` has another type, but the refusal read beyond the array, and could crash. It now reads and zeroes nothing.
The other calls get the pointer's own type, and had refused it rightly.

**Still open.** Two wrong answers arise in the program's own code, before the library is called.

- The program's own `real(8) :: x(:)` ignores the pointer's spacing. `print *, x` shows the wrong numbers, and what it passes on is the descriptor of a plain array. A `type(*) :: x(:)` passes on that of
  whole elements. No body can tell either from a valid call.
- `field(2:2)` comes at the address of `field(1)` plus 8 bytes. Longer sections are refused. This one differs from the valid `field(1:1)` only in its address. To refuse every single element with a longer span
  would also refuse that, and an array of one element [whose span is unset](fortran-reshaped-array-is-refused.md), so it was not done.

**Test.** `jobs.Fortran.a_pointer_to_a_part_leaves_the_other_parts_alone`, `a_pointer_to_an_only_part_or_to_nothing_is_moved` and `a_gather_from_a_pointer_to_a_part_reads_nothing_beyond_the_array`
fail without the fix. `a_pointer_to_a_part_may_pass_through_a_dummy_argument` and `a_section_of_a_pointer_to_a_part_moves_its_own_element` are expected to fail. The tester's script passes.

By hand, 18 kinds of number and logical and 4 of string were broadcast and scattered at `-O0` and `-O2`: as scalars, plain, empty, allocatable and pointer arrays, sections, components, parts and dummy arguments.
None was refused or wrong. 27 kinds of part and pointer went through five calls, and only [`state%waves%re`](fortran-complex-part-of-a-component.md) was wrong.

**Check.** An independent tester ran 368 generated programs on the builds before and after the fix, and none got worse. The tester also reported four rare cases, none a wrong success.
One, [a refusal that zeroed kinds 10 and 16](fortran-complex-part-of-a-component.md), is fixed. The others refuse valid calls on a pointer to the only part of a type, and their tests are expected to fail.
The first two worked before the fix, which stays because the old bug was a wrong answer.

| refused | cause | why it was left | test |
| --- | --- | --- | --- |
| A scatter between two such pointers, if `blocks` has passed through the program's `type(*)` | `mine` now has its true type, and `blocks` still comes as raw bytes. | To take raw bytes for any type of their size would let wrong calls succeed. Without the `type(*)`, the call was refused before and works now. | `it_is_scattered_from_a_dummy_argument_of_any_type` |
| A scatter of strings, if the unused `blocks` of a rank other than the root is a string of another length | The body takes the first hidden length, which is that of `blocks`. | It cannot know whether a second length was passed. | `it_takes_a_share_beside_an_unused_string_of_another_length` |
| A gather or an allgather from such a pointer | `mine` comes with the derived type. | It looks like a wrong call with that type. Forms for each intrinsic type could tell, and were not built. | `a_pointer_to_an_only_part_is_gathered` |

**Cost.** A wrong program's gather of a complex, derived or other unusual type into shorter elements is still refused, but its output is no longer zeroed.
