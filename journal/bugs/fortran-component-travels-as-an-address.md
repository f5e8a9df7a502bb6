# A Fortran allocatable component travelled as its address

## How it showed

An independent check: `broadcast_scalar` of a type with an allocatable component succeeded, and the receiver
crashed.

## Cause

A derived type is moved as its bytes.

## Fix

A scalar is refused if two copies of it, made by its type's own routine in zeroed memory, differ. Only types that
gfortran marks as needing finalization are copied. A sourced allocation would not do: padding may differ, and
freeing it runs the program's final procedures.

An independent check found that `scatter` still sent the root's addresses if only `blocks` held them. `blocks` is now
checked as elements of `mine`'s type. Pointer components cannot be seen at all, as in C++.

Arrays are checked in `broadcast` and `scatter`. Their forms are `class(*)`, of fixed rank, and have external bodies that read the caller's own
descriptor and type. Arrays of the intrinsic types have forms of their own, which come first, so `cells%depth` still works.
The standard forbids forms that overlap. gfortran lets them pass if the lists of arguments are out of step, and CMake tries that first.
A compiler that refuses them gets `type(*)` forms, and only the search below. Built so by hand, the module moved those 44 kinds of array that are tested below as it did before.
But it takes no dummy argument of assumed rank in `broadcast`, so `jobs.Fortran` would not compile, and is left out.

`gather`, `allgather`, `halo` and `start`, and dummy arguments of assumed rank or `type(*)`, do not know the type. There the elements that a rank sends are searched for the
descriptor of a whole array. That alone could be a pointer's, or stale bytes. So the call is refused only if the program also has records of types of that size, and all of them
need finalizing. gfortran writes such a record for each public type of a module, and for any other that is used as a class.

**Still open** in those calls: a scalar or a string that is allocated, a type with no record, and one that shares its size with a plain one. These ways to learn the type were tried, with gfortran 12:

| way | how it failed |
| --- | --- |
| `type(*)`, with or without `bind(c)` | It gives a size, and no type. |
| `class(*)` of fixed rank, built for all four generic calls | It refused the open case. But `allgather([state], all)` then crashed in the caller's own cleanup, even with nothing allocated. `cells%depth` comes at the address of `cells`, with its offset nowhere, so it cannot be gathered by its span and had to be refused. In `halo` and `gridcast_buffer`, dummy arguments of assumed rank would no longer compile. |
| Overlapping forms, as in `broadcast` | With `comm` in each place of each list, gfortran took them only for the last buffer of a call, and never beside a form for any rank. So `blocks` or `from_sides` could no longer be a dummy argument of assumed rank. `gridcast_buffer` has no `comm` to move. |
| `class(*)` of assumed rank | The caller never sets the span of a derived type. A pointer to `cells%corner` then looks contiguous, and the wrong bytes would move as a success. A `type(*)` dummy argument would not compile. |
| Elemental | It gives the type and each address, but no call knows that it is the last, and `outcome` cannot be a scalar. |

The search cannot go further. A type whose pointer component is allocated has the very bytes and descriptor of one whose allocatable component is, and the documents allow
the first. An allocated scalar or string is a bare address, as a `c_ptr` or a stale word is. Even the records mislead: the first type with a pointer that was tried had no record and
72 bytes, as had another with an allocatable component, and was refused. That is kept, since the address could have meant nothing to the receivers. For a `type(*)` dummy argument,
which has lost its type before the library is called, no other way is left.

### Why no fix is left

A developer made one more attempt, on the condition that no more valid calls be refused. It failed. A fix must lie in the library's code or in its interfaces, and both were gone through with gfortran 12.

**The code cannot tell.** One routine was compiled twice, with a component `allocatable` and with it a `pointer`, which the documents allow. It called `gather`, `allgather`, `halo` and `start`.
The code and data of the two were identical, for a scalar, a string and an array. After the same `allocate`, so was every byte of the element. So whatever a search looks at, be it the heap or the records
of types, to refuse the one is to refuse the other. To clear the address on the receivers would lose the component, and still succeed.

**Nor can another interface.** It must give the type, and also the right address for `cells%corner`, which these calls take today. 720 declarations of a dummy argument were tried: `type(*)`, `class(*)` or `NO_ARG_CHECK`,
in five shapes, with no attribute or with `contiguous`, `pointer`, both, `allocatable`, `value`, `volatile` or `optional`, with no intent, `in` or `out`, and with and without `bind(c)`. 105 take an array of a derived type.

| declarations | does the caller's code differ for `allocatable` and `pointer`? | does it for `cells%a` and `cells%b`? |
| --- | --- | --- |
| 60 of `type(*)` or `NO_ARG_CHECK` | no | |
| 38 arrays of `class(*)`, also of explicit shape or assumed size | yes | no, so such parts would have to be refused |
| 7 elemental | yes | yes |

An elemental collective fails as above. An elemental `gridcast_buffer` takes no dummy argument of assumed rank or `type(*)`, and is ambiguous beside the form that does.

So only a trade is left, as `broadcast` made: forms of `class(*)` that refuse valid calls. Here they would also crash some or stop them from compiling, as the first table shows, and would still miss a `type(*)` dummy argument.

## Test

`jobs.Fortran.a_scalar_with_an_allocated_component_is_refused`, `an_array_with_allocated_components_is_refused` and
`other_arrays_of_derived_types_move_rightly_or_are_refused`. `allocated_components_are_refused_in_a_gather`, `_halo` and `_request` failed before the search, and
`what_only_looks_like_an_allocation_is_moved` bounds it. The README names the open cases.
53 kinds of array were scattered and broadcast before and after, with and without optimization, and only the `type(*)` one below differed.

The check added `blocks_with_allocated_components_are_refused`, which failed before, and
`a_part_of_each_element_is_not_taken_for_another`. Allocatable scalars, strings, polymorphic, inherited and nested
components were all refused, and no final procedure ran.

A later independent check broadcast 44 kinds of array before and after the `class(*)` forms. They moved no wrong bytes, but 15 that had worked were refused. Eleven work again
(`a_part_of_each_element_moves_whatever_its_kind_and_rank`), and the rest are parts of a derived type. It also added the search, which found components that were assigned, moved, empty,
nested or polymorphic. `cells%corner` reaches the program's own `class(point)` dummy argument at the wrong address, before any call of ours.

## Cost

A refused call leaks two copies of the components. The check reads gfortran's own record of a type, and other
compilers go without it.

As `data`, or `mine` of a scatter, a part of each element is now refused if it is of a derived type. `cells%corner` comes at the address of `cells`, with its offset nowhere,
even to a `contiguous` argument. A broadcast of `cells%a` compiles to the very same assembly as one of `cells%b`, so no body of a `class(*)` form can serve both. To do without that form
would bring the wrong result back, which is worse. The call used to work through the compiler's copy, and still does in `broadcast_any_rank` and `scatter_any_rank`.
The module takes about 12 s more to build.

The search reads the input once, if its elements have 64 bytes or more. If it finds a descriptor, it also reads the program's initialized variables.

What was left open here went with [the typed module](../decisions/typed-fortran.md).
