! The exact sums. They are outside the module, so that their values can be declared in two ways:
!
! - Callers see a fixed rank and `contiguous` (exact_sum.inc.in). So the compiler rejects an
!   assumed-size array, and packs a strided section.
! - But gfortran 12 does not pack the name that `associate` or `select rank` gives to such a
!   section. A dummy of fixed rank would then take other elements for it. Only one of assumed rank
!   keeps the caller's descriptor, which has the same form, and so can refuse it.
!
! See journal/bugs/exact-sum-drops-an-assumed-size-array.md.
include "exact_sum_body.inc"
