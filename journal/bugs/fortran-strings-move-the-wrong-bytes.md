# Fortran strings moved the wrong bytes

## How it showed

An independent check: `broadcast(name(6:7))` overwrote the next variable, an allocatable string component moved
nothing, and a `class(*)` dummy that held `iv(1:6:2)` had its gaps overwritten. All were successes.

## Cause

gfortran 12 gives a `type(*)` argument a single string with its declared length, or with 0. It gives a `class(*)`
array as one of 8-byte addresses, whatever that holds.

## Fix

`broadcast`, `scatter`, `gather` and `allgather` are generic. A scalar is `class(*)`, which has a string's true
length, and each rank of array is `type(*)`. Any other way in refuses a single string. A `class(*)` array is always
refused.

Tried and dropped: a form for characters beside the one for any type does not compile, as it is ambiguous.
`class(*)` for arrays too gives `cells%depth` at the wrong address.

**Still open, with no fix in the library:** a section of a deferred-length array. The caller steps to its first element by a length of 0, or by one
that it has not yet set. A call with `run%names(2:3)` compiles to the very same assembly as one with `run%names(1:2)`, and the two need different answers.
That was compared for each of these dummy arguments: `type(*)`, `class(*)` and `character(*)`, each of assumed shape and of assumed rank; `contiguous`;
assumed size; `character(*)` and `type(*)` with `bind(c)`; and `NO_ARG_CHECK`. None makes a copy, since the section is contiguous.

- A `character(*), pointer` argument makes the compiler refuse the component. But it takes a local array at the same wrong address, and refuses
  every array that is no `target`.
- Only an elemental argument gets the right addresses. No such call knows that it is the last, and its `outcome` cannot be a scalar.
- Generic forms are chosen by type, kind and rank, and the descriptor is that of any array of strings. So to refuse the section is to refuse them all.

**Also open:** an independent tester saw a broadcast of a component `character(:), pointer :: names(:)` succeed and move nothing. In a program without the library, at `-O0` and `-O2`,
`len(view%names)` is 0 after `view%names => cells%name`, and after `=>` a plain array too. It is right after `allocate`, and for a pointer that is no component.
The library is given strings of length 0, which are a valid buffer.

A `class(*)` array stays refused for the same kind of reason. If the program's own `class(*)` dummy argument is given `cells%depth`, it passes on
the descriptor of a contiguous array at the address of `cells`.

## Test

`jobs.Fortran.a_string_moves_with_its_own_length` and `the_gaps_of_an_unlimited_polymorphic_section_are_left_alone`.
The open cases are `a_section_of_a_deferred_length_array_moves_its_own_elements` and `a_deferred_length_pointer_component_moves_its_strings`.

An independent check gathered 43 kinds of scalar, substring and expression, all rightly. It compared the raw
descriptors of `names(2:3)` and `names(1:2)` through `type(*)` and `class(*)`, of fixed and of assumed rank: every
field was the same. The compiler steps by an element length of 0, for a local array or a component. Module variables
and dummy arguments were right.

A later independent check broadcast arrays of wide and deferred-length strings, and substrings of each element, all rightly.

An independent tester tried ten gathers and scatters at `c8ca0da`, and all were right after a direct `use gridcast`. Through a module of the program's own, the new forms won: single strings and scalars of
a derived type were refused, and a scatter of allocated strings succeeded. Those five had been right before, and all ten are since [the order was fixed](fortran-forms-reversed-through-a-module.md). The changed expected failure is as strict for `allgather`.

## Cost

`class(*)` arrays of 8-byte elements, and arrays of `c_ptr`, which look the same, are now refused.

A dummy argument of assumed rank needs `allgather_any_rank` as `mine`. That is a known issue (`an_allgather_takes_a_dummy_argument_of_any_rank`).
`broadcast`, `gather` and `scatter` take it again (`broadcast_takes_a_dummy_argument_of_any_rank_or_type`, `so_do_gather_and_scatter`), by a form that overlaps the
others. gfortran allows that only if some required argument is narrower in one form than in the other, and falls out of step with its neighbour. That is `root`, so
one that is no default integer now compiles, and is refused when the call runs. `allgather` requires only its two buffers, and `blocks` matches anything. One `class(*)` form of assumed rank, in place of
the one for scalars, does compile beside its other forms. But a scalar that is a function's polymorphic result then crashed the program.
