! Exact sums of a field, and of each of its columns.
program exact_sums
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome
  real(8) :: field(3, 2), total, totals(2), four(4)

  call gridcast_join(world)
  field(:, 1) = [1d300, 1d0, -1d300]
  field(:, 2) = [1d-300, 0.25d0, -1d-300]
  call world%allreduce(field, total, gridcast_exact)
  call world%allreduce(field, totals, gridcast_exact)
  four = 7
  call world%allreduce(field, four, gridcast_exact, outcome)
  if (total == 2.5d0 .and. all(totals == [2d0, 0.5d0]) .and. .not. outcome%ok() .and. all(four == 7)) &
    print *, "passed"
  call world%free()
end program
