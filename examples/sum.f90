! gridcast run --grid 2x3 -- build/examples/sum_fortran
program total_up
  use gridcast
  implicit none
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome
  integer :: mine(10, 100), total(10, 100)

  call gridcast_join(world)
  mine = world%rank() + 1
  do  ! If a node dies, sum again over those that are left.
    call world%allreduce(mine, total, gridcast_sum, outcome)
    if (outcome%status /= gridcast_membership_changed) exit
  end do
  if (.not. outcome%ok()) error stop outcome%message

  if (world%rank() == outcome%members(1)) then
    print "(i0, ' ranks sum to ', i0)", size(outcome%members), total(1, 1)
  end if
  call world%free()
end program
