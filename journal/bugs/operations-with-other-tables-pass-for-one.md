# Custom operations whose tables differ pass for one

**Found by** a reading of the manual, which gives it as a rule.

**How it showed.** Two ranks summed ones with one function, capped by a table that held 1 on one rank and 2 on the other. The call succeeded, with some elements 1 and some 2. Calls that disagree in their operation should fail.

**Cause.** An operation is known only by its place in the program, or its signature.

**Fix.** `custom()` puts a checksum of its copy into the signature, unless the program gives one. It goes by values: padding and the order of a hash table do not count.

**Cost.** One more pass over the table. Clang cannot find padding, so there a struct counts only if it is all integers, with no gaps.

**Still open** for captures, a C context, and a signature that is untrue. C++ cannot list a lambda's captures, and its bytes may hold addresses or padding, which differ between the
ranks of a right program. So may a context's. What is behind an address has no known length. A signature exists to make operations that look different pass for one.

**Tests.** `jobs.UnnoticedMistakes.operations_whose_tables_differ_mismatch` and `tables_are_compared_by_their_values_alone`. `operations_whose_captures_differ_mismatch` is a known issue.
