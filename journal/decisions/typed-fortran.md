# A typed Fortran module

## The problem

The module took `type(*)` and `class(*)` buffers, and read gfortran 12's private descriptors and type records to learn what
they were. Each repair added a guess. It had 17 of the 78 known issues, 8 of them wrong results. With flang it could not sum,
and it sent allocated components' addresses as a success.

## Options

An earlier experiment cut the 26 tests of those issues into programs, and tried two prototypes, which were not kept.
Triples are gfortran 12 / gfortran 16 / flang 22.

| | as it was | typed, assumed rank, checked (chosen) | typed, `contiguous`, ranks 0 to 7 |
| --- | --- | --- | --- |
| Tests that still failed | 26 / 20 / 10 | 6 / 6 / 1 | 7 / 7 / 3 |
| Specifics | hundreds | 100 | 996 |
| Build with gfortran 12 | 15 s | 5 s | 50 s |
| Strided sections with gfortran | refused | refused | work |
| Wrappers of assumed rank | mostly work | work | do not compile |

The third is the obvious design, and adds a wrong result: gfortran 13 to 16 do not pack a pointer to `cells%salt` that was set
in another routine. In the second, the declaration gives the type and the element size. The standard's C descriptor is asked one thing, whether
such elements lie side by side. A request's buffer is a `pointer, intent(in)` argument, so the compiler rejects
temporaries and demands the `target` that its optimizer needs. Derived types must be named as bytes.

## After a failure

`allreduce(cells%depth, cells%depth)` reaches the library as two separate copies, and zeroing the output destroys the input.

| choice | cost |
| --- | --- |
| Search both for a common value, as before | What a failure does depends on the data, and on whether it is over 1 MiB. |
| Always zero | A retry sums zeros, and succeeds. |
| Always leave the output as it was (chosen) | The copy of the output that was already held. A broadcast has one buffer, and needs none. |

Where the buffers overlap in part, one copy of both now serves as the input's stand-in and restores the output.

## What building it found

54 awkward arguments went through up to nine calls each, on three compilers at -O0 and -O2, with every variable compared to what a plain
assignment leaves. `fortran_arguments_test.py` keeps one of each kind.

- **Wrong guess: a single element's stride does not matter.** gfortran passes `pointer_to_parts(2:2)` at a wrong address, and only the
  stride tells. So `field(1, j:j)`, which looks the same, is refused too. flang needs no such care, and is exempt.
- **Wrong guess: the descriptor's strides are always set.** After `a = pack(...)` or `reshape`, gfortran 16 refused plain
  arrays, even as `a(:)`. A stride that no array can have (under one element, or over 2^40) now yields to `is_contiguous`. Junk
  that could be a real stride is still refused.
- **Wrong guess: a request's pointer should be `contiguous`**, as in the prototype, so that `cells%salt` does not compile. A wrapper's `x(:)`
  must then be `contiguous` too. For that, gfortran 12 always copies an actual argument that is a pointer or of assumed shape, so the request
  would outlive its buffer. Without the attribute, the check refused every part that was tried. gfortran then took a vector
  subscript, until the pointer was also `asynchronous`.
- An empty part looks just like `a(0:*)`. Taking it as empty would let a call on an assumed-size array succeed and do nothing,
  so it is refused unless the other arguments show that nothing of it is used.
- GCC has its own `ISO_Fortran_binding.h`, with another layout than flang's. So the header is included by its full path.
- gfortran's deferred-length strings, and a pointer to a part that passes through `x(:)`, stay wrong. Their tests demand that a plain
  subroutine is wrong as well. Versions 12 and 13 crash on `waves%im` for any typed argument of assumed rank.

The binding went from 1,733 lines to about 1,060. Its tests also passed once on gfortran 13, 14 and 15.

Three alternating runs on two ranks, unemulated, on a host with more work than cores, showed no change beyond their spread (us a call):

| | sum of 8 B | broadcast of 8 B | sum of 16 MiB | broadcast of 16 MiB |
| --- | --- | --- | --- | --- |
| before | 132, 133, 160 | 138, 152, 138 | 13,824, 14,191, 19,636 | 7,114, 6,352, 6,169 |
| after | 130, 138, 189 | 119, 137, 165 | 14,382, 15,738, 17,795 | 6,838, 7,871, 7,621 |

Not tried: Intel's, NVIDIA's and Cray's compilers, and `-flto`.
