# An exact sum drops an assumed-size array

**Found by** an independent check of the changes to the client.

**How it showed.** With gfortran, one rank added a zero, and another `a(0:*)`, through an assumed-rank argument. The sum succeeded without the latter. `b901ad5f` refused it.

**Cause.** Such an array looks like an empty expression, and was taken for one if any rank had an input of known length.
`-fdump-tree-original` of gfortran 12.2 shows that `a(0:*)` and an empty `h**2` get the same descriptor: bounds 0 and -1, stride 1, offset 0, span 8 and the same type.
So an assumed-rank argument cannot tell them apart, and to refuse both would refuse a correct rank without cells.

**What failed first.** Forms of fixed rank beside the form of assumed rank are ambiguous in one generic, as long as `op` has one type.

**Fix.** `gridcast_exact` has a type of its own, which selects forms of ranks 0 to 7. The compiler rejects an assumed-size array there, and `size()` is true.
The count of sure inputs in a sum's highest digit is gone. An assumed-rank argument no longer compiles.

**Wrong guess: the new dummy should be declared like the others.** That would have added a wrong sum. A pointer to `cells%salt`, with values 1, 2 and 3 beside depths of 100, summed to:

| the dummy `x(:)` | gfortran 12 | gfortran 13 to 16 |
| --- | --- | --- |
| plain, or `target` | 103 | 103 |
| `target, contiguous` | 6 | 103 |
| `contiguous` (chosen) | 6 | 6 |

So the compiler packs the values, and an exact sum now takes strided sections too.

**A second wrong guess: that `contiguous` is enough.** An independent check gave it `associate (row => field(2, :))`, and the same section through `select rank`. gfortran 12 takes both names for contiguous,
and packs neither. The sum was 103, and one in place overwrote the other row. `05d548f0` had refused them.

| the dummy, for callers and inside | a strided name | a pointer to a part |
| --- | --- | --- |
| `contiguous`, and likewise | 103 | 6 |
| plain, and likewise | 6 | 103 |
| `contiguous`, but plain inside | 6 | 6, but 103 through `select rank` |
| `contiguous`, but of assumed rank inside (chosen) | `refused` | 6, but `refused` through `select rank` |

So the sums are external procedures, whose interfaces differ from their bodies. One fault stays gfortran's own: after `associate (a => view%salts)`, even `a(2)` is a depth, in 12 and in 16.

**Tests.** `jobs.FortranArrayWithoutALength.*` and `jobs.FortranRankWithoutCells.*`.
