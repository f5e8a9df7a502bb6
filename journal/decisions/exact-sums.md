# Exact sums

**The problem.** A plain sum has the same bits in every run on one grid, but not on another grid or split of the data. NEMO, MOM6 and POP each carry their own code for that.

## The interface

| option | what it takes | chosen |
| --- | --- | --- |
| A public accumulator, with `add()` and `value()` | A type, a call and a request in each of four languages. A result that is summed again has to be carried first, or it overflows in silence. | No |
| An operation of `allreduce` | The client swaps the buffers for stand-ins, as it does for a call in place. Requests, batches, refusals and all bindings follow with a constant each. | Yes |

The cost is that a tile with a halo must be packed first, or have zeros there. An output of n elements splits the input into n runs. So the call that looks like any other allreduce, with
equal lengths, does the expected thing.

## On the wire

The sum is 52 digits of 42 bits and a word of counts for NaNs and infinities: 424 bytes, which the engine adds as plain 64-bit integers. A packed integer would take 272 bytes, but would need
its own operation in the engine and the local stage, and a packet could not end inside it.

## A rank's part

`time-exact-sum`: a million doubles, over a plain loop's 0.55 ms. Three runs each, on a machine with three programs to a core.

| | one exponent | normal | a third are zeros | the whole range |
| --- | --- | --- | --- | --- |
| Each term into its three digits | 8.7 to 11.7 | 10.6 to 11.5 | 10.3 to 10.8 | 10.2 to 10.5 |
| A bin for each sign and exponent | 1.5 to 1.7 | 1.8 to 2.1 | 1.9 to 2.2 | 1.6 to 1.9 |
| **Two sets of bins, in turn** | 1.7 to 2.3 | 1.8 to 2.3 | 1.9 to 2.3 | 1.9 to 2.7 |
| Four sets | 1.6 to 2.1 | 1.6 to 2.0 | 1.7 to 2.0 | 2.5 to 2.8 |

Those figures said that one set is enough, which was wrong. On an idle machine, whose plain loop takes 0.93 ms, terms with one exponent do wait for each other's store:

| | one exponent | normal | a third are zeros | the whole range |
| --- | --- | --- | --- | --- |
| One set | 2.5 to 2.6 | 1.1 to 1.2 | 1.2 to 1.3 | 1.0 to 1.6 |
| **Two sets** | 1.4 to 1.9 | 1.2 to 1.7 | 1.2 to 1.7 | 1.3 to 1.9 |

Splitting terms with floating-point additions would vectorize, but was not built: its bits depend on the rounding mode and on flush-to-zero, which a model's compiler flags may set.
