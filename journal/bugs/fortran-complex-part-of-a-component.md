# A Fortran call on `state%waves%re` moved both parts

**How it showed.** An independent tester broadcast `state%waves%re`, where `waves` is a complex array in a scalar. That succeeded, and replaced the imaginary parts too. So did a sum in place.
Beside a real input the call was refused, and the refusal zeroed both parts. A plain `waves%re` was right.

**Cause.** gfortran 12 drops the `%re` or `%im`, and passes the descriptor of `waves`, to any routine.

**Fix.** `broadcast` and `scatter` refuse it and touch nothing, since the real forms [now know their type](fortran-pointer-to-a-part.md). They cannot move it, as `%re` and `%im` come at the same address.
In the other calls, the refusal of a real input with a complex output of the same kind no longer zeroes that output.
At first that held only for kinds 4 and 8, as [an independent tester](fortran-pointer-to-a-part.md) found. Kinds 10 and 16 come as raw bytes, and are now known by their sizes, 16 and 32.

**Still open.** In the reductions, the gathers, `halo`, `start` and the calls for any rank, buffers that are all such parts look just like whole complex arrays. Both parts then change, as a success, or are zeroed by a failure.
With `%im` most of these calls crash the compiler. Only another interface could tell, and these were looked at:

| dummy argument | how it failed |
| --- | --- |
| `contiguous`, built for the reductions and `halo` | The sum was right, through a copy. But any caller with a dummy argument of assumed rank crashed the compiler, and a plain array in a `type(*)` one was refused. |
| `bind(c)` | It gives the real type, but [moves the program's allocatable array](fortran-start-moves-an-allocatable-array.md). |
| `class(*)` | It gives the real type, but [loses the address of `cells%depth`](fortran-component-travels-as-an-address.md), which these calls take. |
| Forms for each real kind, overlapping the present one | Not built. They could only refuse the call, and such forms have [brought wrong answers of their own](fortran-forms-reversed-through-a-module.md). |

**Test.** `jobs.Fortran.a_complex_part_of_a_component_leaves_the_other_alone`, `so_does_its_refusal_beside_a_real_input` and `that_holds_for_the_widest_kinds_too` fail without the fix.
`a_sum_in_place_on_a_complex_part_of_a_component_leaves_the_other_alone` is expected to fail, and the tester's script still shows that case.

**Cost.** A wrong program's call with a real input and a complex output is still refused, but its output is no longer zeroed.
The same goes for strings or derived types of 16 bytes as input and 32 as output.

What was left open here went with [the typed module](../decisions/typed-fortran.md).
