# An exact sum drops an assumed-size array

**Found by** an independent check of the changes to the client.

**How it showed.** With gfortran, one rank added a zero, and another `a(0:*)`, through an assumed-rank argument. The sum succeeded without the latter. `b901ad5f` refused it.

**Cause.** Such an array looks like an empty expression, and is taken for one if any rank has an input of known length (`gridcast/doubtful_input.hpp`).

**Not fixed.** To refuse it again would also refuse a rank without cells that passes an expression.

**Test.** `jobs.AnArrayWithoutALength.is_not_left_out_of_an_exact_sum`.
