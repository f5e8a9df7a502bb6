# An exact sum drops an assumed-size array

**Found by** an independent check of the changes to the client.

**How it showed.** With gfortran, one rank added a zero, and another `a(0:*)`, through an assumed-rank argument. The sum succeeded without the latter. `b901ad5f` refused it.

**Cause.** Such an array looks like an empty expression, and is taken for one if any rank has an input of known length (`gridcast/doubtful_input.hpp`).

**Not fixed.** To refuse it again would also refuse a rank without cells that passes an expression, which is a correct program.
`-fdump-tree-original` of gfortran 12.2 shows that `a(0:*)` and an empty `h**2` get the same descriptor: bounds 0 and -1, stride 1, offset 0, span 8 and the same type.
Only the address differs, and either may be on the heap. So an assumed-rank argument cannot tell them apart.

**Test.** `jobs.AnArrayWithoutALength.is_not_left_out_of_an_exact_sum`.

**The attempt.** A form for each rank would take an expression without a doubt, so that the form of assumed rank could refuse all that is doubtful. In a small module, gfortran 12.2
rejects both in one generic as ambiguous. With only the former, a caller's own assumed-rank argument no longer compiles, and correct programs pass those.
What is left is to refuse the expression again, and give it a function of its own. That breaks programs that follow the manual.
